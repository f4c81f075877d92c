{
 "name": "night-31015",
 "seed": 31015,
 "home_mixes_pct": {
  "drawn": {
   "inverter": 35,
   "inverter_battery": 65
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
     87,
     87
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
   "lognormal_median": 0.121,
   "sigma": 0.2
  },
  "heat_capacity_kwh_per_c": {
   "uniform": [
    0.9,
    2.5
   ]
  },
  "mass": {
   "kwh_per_c": {
    "uniform": [
     3,
     7
    ]
   },
   "coupling_kw_per_c": {
    "uniform": [
     1.4,
     3.7
    ]
   }
  }
 },
 "devices": {
  "temperature_step_c": 0.1,
  "power_error_pct": {
   "uniform": [
    -8,
    15
   ]
  },
  "pct_that_ignore_plans": 1
 },
 "grid": {
  "limit_x_nameplate": 1.5,
  "pct_of_homes_on_wrong_transformer": 2,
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
      "kva": 67,
      "homes_each": 20
     }
    ]
   },
   {
    "name": "elm",
    "home_mix": "drawn",
    "unenrolled_homes_per_transformer": 2,
    "unenrolled_home_mix": "drawn",
    "transformers": [
     {
      "count": 52,
      "kva": 78,
      "homes_each": 20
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
     "c": -10.9
    },
    {
     "at": "d1 15:00",
     "c": -9.2
    },
    {
     "at": "d1 19:00",
     "c": -14.4
    },
    {
     "at": "d2 07:00",
     "c": -15.6
    },
    {
     "at": "d2 15:00",
     "c": -10.3
    },
    {
     "at": "d3 07:00",
     "c": -14.9
    }
   ]
  },
  "forecast_too_warm_by_c": 2,
  "sun_by_hour": {
   "0": 0,
   "7.5": 0,
   "9.5": 0.2,
   "12": 0.4,
   "14.5": 0.3,
   "17": 0,
   "24": 0
  }
 },
 "timeline": [
  {
   "do": "call_event",
   "scope": "all",
   "duration_min": 180,
   "at": "d1 18:00",
   "event": "E1",
   "start": "d2 06:00",
   "ask_kw_per_home": 2.5
  }
 ],
 "run": {
  "start": "d1 16:30",
  "end": "d2 19:00"
 }
}