{
 "name": "night-32002",
 "seed": 32002,
 "home_mixes_pct": {
  "drawn": {
   "solar": 30,
   "heat_pump": 45,
   "relay": 25
  }
 },
 "home_types": {
  "inverter": {
   "compressor_min_off_s": 300,
   "compressor_min_on_s": 300,
   "heat_pump_kw": 3.2,
   "defrost": {
    "below_c": 4.4,
    "every_min": 56.5,
    "for_min": 3.5
   },
   "speeds": [
    {
     "heat_kw": {
      "-29": 1.2,
      "-15": 1.9,
      "-8": 2.3,
      "8": 2.8
     },
     "draw_kw": {
      "-29": 0.75,
      "-15": 0.84,
      "-8": 0.82,
      "8": 0.58
     }
    },
    {
     "heat_kw": {
      "-29": 3.6,
      "-15": 5.9,
      "-8": 6.8,
      "8": 10.2
     },
     "draw_kw": {
      "-29": 2.7,
      "-15": 3.05,
      "-8": 3.0,
      "8": 2.9
     }
    }
   ]
  },
  "inverter_strips": {
   "compressor_min_off_s": 300,
   "compressor_min_on_s": 300,
   "heat_pump_kw": 3.2,
   "defrost": {
    "below_c": 4.4,
    "every_min": 56.5,
    "for_min": 3.5
   },
   "speeds": [
    {
     "heat_kw": {
      "-29": 1.2,
      "-15": 1.9,
      "-8": 2.3,
      "8": 2.8
     },
     "draw_kw": {
      "-29": 0.75,
      "-15": 0.84,
      "-8": 0.82,
      "8": 0.58
     }
    },
    {
     "heat_kw": {
      "-29": 3.6,
      "-15": 5.9,
      "-8": 6.8,
      "8": 10.2
     },
     "draw_kw": {
      "-29": 2.7,
      "-15": 3.05,
      "-8": 3.0,
      "8": 2.9
     }
    }
   ],
   "backup_strip_kw": {
    "uniform": [
     5,
     8
    ]
   }
  },
  "relay": {
   "compressor_min_off_s": 300,
   "compressor_min_on_s": 300,
   "heat_pump_kw": 3.0,
   "defrost": {
    "below_c": 4.4,
    "every_min": 56.5,
    "for_min": 3.5
   },
   "backup_strip_kw": 7.5,
   "reports_nameplate": true,
   "lockout_below_c": {
    "uniform": [
     -19.8,
     -15.8
    ]
   },
   "speeds": [
    {
     "heat_kw": {
      "-25": 3.3,
      "-15": 4.7,
      "-8": 5.9,
      "8": 10.4
     },
     "draw_kw": {
      "-25": 2.0,
      "-15": 2.3,
      "-8": 2.4,
      "8": 3.0
     }
    }
   ]
  },
  "by_room": {
   "resistance_heat_kw": {
    "uniform": [
     8,
     12
    ]
   },
   "heat_loss_x": 0.75,
   "rooms": 3
  },
  "inverter_battery": {
   "compressor_min_off_s": 300,
   "compressor_min_on_s": 300,
   "heat_pump_kw": 3.2,
   "defrost": {
    "below_c": 4.4,
    "every_min": 56.5,
    "for_min": 3.5
   },
   "speeds": [
    {
     "heat_kw": {
      "-29": 1.2,
      "-15": 1.9,
      "-8": 2.3,
      "8": 2.8
     },
     "draw_kw": {
      "-29": 0.75,
      "-15": 0.84,
      "-8": 0.82,
      "8": 0.58
     }
    },
    {
     "heat_kw": {
      "-29": 3.6,
      "-15": 5.9,
      "-8": 6.8,
      "8": 10.2
     },
     "draw_kw": {
      "-29": 2.7,
      "-15": 3.05,
      "-8": 3.0,
      "8": 2.9
     }
    }
   ],
   "battery_kwh": 12,
   "battery_kw": 5,
   "battery_start_pct": {
    "uniform": [
     50,
     95
    ]
   },
   "battery_reserve_pct": 25
  },
  "solar": {
   "compressor_min_off_s": 300,
   "compressor_min_on_s": 300,
   "heat_pump_kw": 3.2,
   "defrost": {
    "below_c": 4.4,
    "every_min": 56.5,
    "for_min": 3.5
   },
   "speeds": [
    {
     "heat_kw": {
      "-29": 1.2,
      "-15": 1.9,
      "-8": 2.3,
      "8": 2.8
     },
     "draw_kw": {
      "-29": 0.75,
      "-15": 0.84,
      "-8": 0.82,
      "8": 0.58
     }
    },
    {
     "heat_kw": {
      "-29": 3.6,
      "-15": 5.9,
      "-8": 6.8,
      "8": 10.2
     },
     "draw_kw": {
      "-29": 2.7,
      "-15": 3.05,
      "-8": 3.0,
      "8": 2.9
     }
    }
   ],
   "battery_kwh": 12,
   "battery_kw": 5,
   "battery_start_pct": {
    "uniform": [
     50,
     50
    ]
   },
   "battery_reserve_pct": 25,
   "solar_kw": {
    "uniform": [
     4,
     10
    ]
   },
   "battery_habit": "evening"
  }
 },
 "home_model": {
  "heat_loss_kw_per_c": {
   "lognormal_median": 0.126,
   "sigma": 0.2
  },
  "heat_capacity_kwh_per_c": {
   "uniform": [
    0.9,
    1.2
   ]
  },
  "mass": {
   "kwh_per_c": {
    "uniform": [
     3,
     12
    ]
   },
   "coupling_kw_per_c": {
    "uniform": [
     1.4,
     3.7
    ]
   }
  },
  "water_heater": {
   "kw": 4.5,
   "store_kwh": {
    "uniform": [
     9,
     15
    ]
   },
   "loss_kw": 0.07,
   "calls_at_kwh_down": 0.8,
   "floor_pct": 40,
   "shower_kwh": 2.2,
   "pct_in_showers": 65,
   "draw_x": {
    "lognormal_median": 0.92,
    "sigma": 0.4
   },
   "draw_kw_by_hour": {
    "0": 0.09,
    "4": 0.15,
    "6": 0.6,
    "9": 0.6,
    "12": 0.4,
    "17": 0.55,
    "21": 0.62,
    "24": 0.09
   },
   "pct_of_homes": 51
  },
  "managed_ev": {
   "kw": {
    "uniform": [
     7,
     9.6
    ]
   },
   "pct_of_nights": 70,
   "plugs_in_between": [
    "d1 17:00",
    "d1 21:30"
   ],
   "kwh": {
    "uniform": [
     6,
     30
    ]
   },
   "full_by": "d2 06:45",
   "pct_of_homes": 11
  },
  "appliance_bursts": {
   "minutes": 15,
   "sigma": 0.6
  },
  "window_m2": {
   "uniform": [
    2,
    6
   ]
  }
 },
 "devices": {
  "pct_on_version_1": 20
 },
 "grid": {
  "limit_x_nameplate": 1.5,
  "pct_of_homes_on_wrong_transformer": 0,
  "meters": {
   "pct_of_transformers_without_meter": 0
  },
  "feeders": [
   {
    "name": "ash",
    "home_mix": "drawn",
    "unenrolled_homes_per_transformer": 0,
    "unenrolled_home_mix": "drawn",
    "transformers": [
     {
      "count": 208,
      "kva": 72,
      "homes_each": 20
     }
    ]
   },
   {
    "name": "elm",
    "home_mix": "drawn",
    "unenrolled_homes_per_transformer": 0,
    "unenrolled_home_mix": "drawn",
    "transformers": [
     {
      "count": 116,
      "kva": 40,
      "homes_each": 9
     }
    ]
   }
  ]
 },
 "weather": {
  "outdoor_c_by_zone": {
   "default": [
    {
     "at": "d1 10:00",
     "c": -19.4
    },
    {
     "at": "d1 15:00",
     "c": -15.7
    },
    {
     "at": "d1 19:00",
     "c": -19.4
    },
    {
     "at": "d2 07:00",
     "c": -22.9
    },
    {
     "at": "d2 15:00",
     "c": -18.1
    },
    {
     "at": "d3 07:00",
     "c": -24.4
    }
   ]
  },
  "forecast_too_warm_by_c": 0
 },
 "timeline": [
  {
   "at": "d1 14:50",
   "do": "protect",
   "scope": "all"
  },
  {
   "do": "call_event",
   "scope": "all",
   "duration_min": 120,
   "at": "d1 16:50",
   "event": "E1",
   "start": "d1 17:00",
   "ask_kw_per_home": 1
  },
  {
   "do": "call_event",
   "scope": "all",
   "duration_min": 120,
   "at": "d1 16:52",
   "event": "E2",
   "start": "d2 04:00",
   "ask_kw_per_home": 0.8
  },
  {
   "at": "d1 19:19",
   "do": "derate_transformers",
   "scope": "all",
   "most_loaded": 2,
   "limit_pct_of_before": 85
  },
  {
   "at": "d2 01:59",
   "do": "reboot_devices",
   "scope": "ash",
   "pct_of_devices": 10,
   "down_s": 60,
   "clock": "lost"
  },
  {
   "at": "d2 06:31",
   "do": "grid_outage",
   "scope": "all",
   "for_min": 20,
   "links_return_after_s": {
    "uniform": [
     60,
     900
    ]
   }
  },
  {
   "at": "d2 08:41",
   "do": "grid_outage",
   "scope": "all",
   "for_min": 20,
   "links_return_after_s": {
    "uniform": [
     60,
     900
    ]
   }
  }
 ],
 "run": {
  "start": "d1 13:20",
  "end": "d2 20:00"
 }
}