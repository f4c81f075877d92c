"""Gives one child process a wrong wall clock, as libfaketime would if Go used libc. Linux on x86-64 only.
The child's own copy of clock_gettime is replaced; its monotonic timer, other processes and the machine's clock are untouched."""

import ctypes, os, platform, struct, subprocess

if platform.machine() != "x86_64":
    print("this needs x86-64")
    os._exit(2)
libc = ctypes.CDLL(None, use_errno=True)


def skew(pid, seconds):
    """From now on the process reads the wall clock that many seconds ahead. The first call needs it stopped."""
    lo, hi = (int(x, 16) for x in next(l for l in open(f"/proc/{pid}/maps") if "[vdso]" in l).split()[0].split("-"))
    with open(f"/proc/{pid}/mem", "r+b", 0) as mem:
        mem.seek(lo)
        elf = mem.read(hi - lo)
        (shoff,) = struct.unpack_from("<Q", elf, 40)
        (n,) = struct.unpack_from("<H", elf, 60)
        sections = [struct.unpack_from("<IIQQQQII", elf, shoff + 64 * i) for i in range(n)]
        syms = next(s for s in sections if s[1] == 11)
        names = sections[syms[6]][4]
        entry = next(
            v
            for at in range(syms[4], syms[4] + syms[5], 24)
            for name, _, _, _, v in [struct.unpack_from("<IBBHQ", elf, at)]
            if elf[names + name :].startswith(b"__vdso_clock_gettime\0")
        )
        stub = len(elf) - 64  # the system call; if it was for the wall clock, add the eight bytes at stub + 32
        mem.seek(lo + stub + 32)
        mem.write(struct.pack("<q", int(seconds)))
        mem.seek(lo + stub)
        mem.write(bytes.fromhex("b8e4000000 0f05 85ff 750a 488b0d0e000000 48010e c3"))
        mem.seek(lo + entry)
        mem.write(b"\xe9" + struct.pack("<i", stub - entry - 5))


def spawn(argv, seconds, **k):
    """Popen, with the clock wrong from the first instruction. skew(p.pid, 0) corrects it."""
    p = subprocess.Popen(argv, preexec_fn=lambda: libc.ptrace(0, 0, 0, 0), **k)
    os.waitpid(p.pid, 0)
    skew(p.pid, seconds)
    libc.ptrace(17, p.pid, 0, 0)
    return p


def start(c, n, seconds):
    """Cluster.start with a wrong clock."""
    c.procs[n] = spawn(
        [c.bin, "server", "--dir", f"{c.dir}/{n}", "--stop-with-stdin"],
        seconds,
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=open(f"{c.tmp}/{n}.log", "a"),
    )
