// The servers and workers, and who owns each shard.

import * as api from '../api.js';
import { h } from '../dom.js';
import { number } from '../format.js';
import { badge, heading, panel, table } from '../widgets.js';

export async function cluster() {
  const { health, members, shards, generation, time, sites, workers, gateway_links: gateways } = await api.cluster();
  return [
    heading('Cluster', `As ${health.server} sees it · generation ${generation}`),
    panel('Servers', `${health.servers_up} of ${health.servers} up${time.doubt ? ` · the time is not known, since ${time.doubt}` : ''}`, table(members, {
      Server: member => member.name,
      State: member => [
        member.up ? badge('up', 'good') : badge('down', 'critical'),
        !member.voter && badge('learner', 'warning'),
        member.gated && badge('gated', 'warning'),
        member.draining && badge('draining', 'warning'),
        !!member.clock_ahead_s && badge(`clock ${number(Math.abs(member.clock_ahead_s))} s ${member.clock_ahead_s > 0 ? 'ahead' : 'behind'}`, 'warning'),
        member.clock_unsynchronised && time.trust === 'synchronised' && badge('clock unsynchronised', 'warning'),
        member.clock_doubted && badge('unsure of the time', 'critical'),
        member.control && badge('leads control')],
      Address: member => member.address,
      '#Shards': member => member.shards,
      '#Transformers': member => number(member.transformers),
      Version: member => member.version ?? '–',
      'Certificate ends': member => member.certificate_expires?.slice(0, 10) ?? '–',
    })),
    workers && panel('Workers', `${workers.filter(worker => worker.up).length} of ${workers.length} up`, table(workers, {
      Worker: worker => worker.name,
      State: worker => [
        worker.up ? badge('up', 'good') : badge('down', 'critical'),
        worker.draining ? badge('draining', 'warning') : worker.hindrance && badge(`idle, since ${worker.hindrance}`, 'warning')],
      Address: worker => worker.address ?? '–',
      '#Shards': worker => worker.shards,
      '#Transformers': worker => number(worker.transformers),
      Version: worker => worker.version ?? '–',
    })),
    sites && panel('Sites', '', table(sites, {
      Site: site => site.name,
      Nodes: site => h('span.prose', {}, [...site.servers ?? [], ...site.gateways ?? []].join(', ')),
      'If it were lost now': site => [site.outlived ? badge('outlived', 'good') : badge('not outlived', 'warning'), h('span.prose', {}, site.reason)],
    })),
    gateways && panel('Gateways', '', table(gateways, {
      Gateway: gateway => gateway.name,
      State: gateway => gateway.up
        ? [badge('up', 'good'), gateway.missing && badge(`cannot reach ${gateway.missing.join(', ')}`, 'warning')]
        : badge('down', 'critical'),
    })),
    panel('Shards', '', table(shards, {
      '#Shard': shard => shard.id,
      Owner: shard => shard.owner ?? badge('none', 'critical'),
      '#Epoch': shard => shard.epoch,
      '#Transformers': shard => number(shard.transformers),
      '#Homes': shard => number(shard.homes),
      Feeders: shard => h('span.prose', {}, shard.feeders?.join(', ')),
    })),
  ];
}
