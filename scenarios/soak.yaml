# Tidewater for 15 minutes, with a fault drawn at random every 10 s and an incident just after each.
name: soak
seed: 1
duration: 900s
warmup: 20s
stations:
  - name: hub
    count: 2
    link:
      max_mbps: 600
      rtt: 10ms
      capacity: [[0s, 600], [8s, 542], [16s, 521], [23s, 563], [23.2s, 377], [24s, 374], [30s, 382], [30.2s, 570], [32s, 600], [40s, 535], [48s, 570], [52s, 541], [52.2s, 325], [56s, 360], [57s, 360], [57.2s, 600], [64s, 555], [72s, 583], [80s, 600], [88s, 542], [96s, 521], [103s, 563], [103.2s, 377], [104s, 374], [110s, 382], [110.2s, 570], [112s, 600], [120s, 535], [128s, 570], [132s, 541], [132.2s, 325], [136s, 360], [137s, 360], [137.2s, 600], [144s, 555], [152s, 583], [160s, 600], [168s, 542], [176s, 521], [183s, 563], [183.2s, 377], [184s, 374], [190s, 382], [190.2s, 570], [192s, 600], [200s, 535], [208s, 570], [212s, 541], [212.2s, 325], [216s, 360], [217s, 360], [217.2s, 600], [224s, 555], [232s, 583], [240s, 600], [248s, 542], [256s, 521], [263s, 563], [263.2s, 377], [264s, 374], [270s, 382], [270.2s, 570], [272s, 600], [280s, 535], [288s, 570], [292s, 541], [292.2s, 325], [296s, 360], [297s, 360], [297.2s, 600], [304s, 555], [312s, 583], [320s, 600], [328s, 542], [336s, 521], [343s, 563], [343.2s, 377], [344s, 374], [350s, 382], [350.2s, 570], [352s, 600], [360s, 535], [368s, 570], [372s, 541], [372.2s, 325], [376s, 360], [377s, 360], [377.2s, 600], [384s, 555], [392s, 583], [400s, 600], [408s, 542], [416s, 521], [423s, 563], [423.2s, 377], [424s, 374], [430s, 382], [430.2s, 570], [432s, 600], [440s, 535], [448s, 570], [452s, 541], [452.2s, 325], [456s, 360], [457s, 360], [457.2s, 600], [464s, 555], [472s, 583], [480s, 600], [488s, 542], [496s, 521], [503s, 563], [503.2s, 377], [504s, 374], [510s, 382], [510.2s, 570], [512s, 600], [520s, 535], [528s, 570], [532s, 541], [532.2s, 325], [536s, 360], [537s, 360], [537.2s, 600], [544s, 555], [552s, 583], [560s, 600], [568s, 542], [576s, 521], [583s, 563], [583.2s, 377], [584s, 374], [590s, 382], [590.2s, 570], [592s, 600], [600s, 535], [608s, 570], [612s, 541], [612.2s, 325], [616s, 360], [617s, 360], [617.2s, 600], [624s, 555], [632s, 583], [640s, 600], [648s, 542], [656s, 521], [663s, 563], [663.2s, 377], [664s, 374], [670s, 382], [670.2s, 570], [672s, 600], [680s, 535], [688s, 570], [692s, 541], [692.2s, 325], [696s, 360], [697s, 360], [697.2s, 600], [704s, 555], [712s, 583], [720s, 600], [728s, 542], [736s, 521], [743s, 563], [743.2s, 377], [744s, 374], [750s, 382], [750.2s, 570], [752s, 600], [760s, 535], [768s, 570], [772s, 541], [772.2s, 325], [776s, 360], [777s, 360], [777.2s, 600], [784s, 555], [792s, 583], [800s, 600], [808s, 542], [816s, 521], [823s, 563], [823.2s, 377], [824s, 374], [830s, 382], [830.2s, 570], [832s, 600], [840s, 535], [848s, 570], [852s, 541], [852.2s, 325], [856s, 360], [857s, 360], [857.2s, 600], [864s, 555], [872s, 583], [880s, 600], [888s, 542], [896s, 521], [903s, 563], [903.2s, 377], [904s, 374]]
      stagger: 7000ms
    cameras:
      - {group: platform, count: 210, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 210, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 280, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
  - name: interchange
    count: 6
    link:
      max_mbps: 600
      rtt: 20ms
      capacity: [[0s, 533], [8s, 481], [16s, 464], [24s, 483], [26s, 487], [26.2s, 326], [32s, 331], [33s, 331], [33.2s, 494], [40s, 552], [48s, 524], [54s, 537], [54.2s, 322], [56s, 299], [59s, 306], [59.2s, 510], [64s, 523], [72s, 535], [80s, 533], [88s, 481], [96s, 464], [104s, 483], [106s, 487], [106.2s, 326], [112s, 331], [113s, 331], [113.2s, 494], [120s, 552], [128s, 524], [134s, 537], [134.2s, 322], [136s, 299], [139s, 306], [139.2s, 510], [144s, 523], [152s, 535], [160s, 533], [168s, 481], [176s, 464], [184s, 483], [186s, 487], [186.2s, 326], [192s, 331], [193s, 331], [193.2s, 494], [200s, 552], [208s, 524], [214s, 537], [214.2s, 322], [216s, 299], [219s, 306], [219.2s, 510], [224s, 523], [232s, 535], [240s, 533], [248s, 481], [256s, 464], [264s, 483], [266s, 487], [266.2s, 326], [272s, 331], [273s, 331], [273.2s, 494], [280s, 552], [288s, 524], [294s, 537], [294.2s, 322], [296s, 299], [299s, 306], [299.2s, 510], [304s, 523], [312s, 535], [320s, 533], [328s, 481], [336s, 464], [344s, 483], [346s, 487], [346.2s, 326], [352s, 331], [353s, 331], [353.2s, 494], [360s, 552], [368s, 524], [374s, 537], [374.2s, 322], [376s, 299], [379s, 306], [379.2s, 510], [384s, 523], [392s, 535], [400s, 533], [408s, 481], [416s, 464], [424s, 483], [426s, 487], [426.2s, 326], [432s, 331], [433s, 331], [433.2s, 494], [440s, 552], [448s, 524], [454s, 537], [454.2s, 322], [456s, 299], [459s, 306], [459.2s, 510], [464s, 523], [472s, 535], [480s, 533], [488s, 481], [496s, 464], [504s, 483], [506s, 487], [506.2s, 326], [512s, 331], [513s, 331], [513.2s, 494], [520s, 552], [528s, 524], [534s, 537], [534.2s, 322], [536s, 299], [539s, 306], [539.2s, 510], [544s, 523], [552s, 535], [560s, 533], [568s, 481], [576s, 464], [584s, 483], [586s, 487], [586.2s, 326], [592s, 331], [593s, 331], [593.2s, 494], [600s, 552], [608s, 524], [614s, 537], [614.2s, 322], [616s, 299], [619s, 306], [619.2s, 510], [624s, 523], [632s, 535], [640s, 533], [648s, 481], [656s, 464], [664s, 483], [666s, 487], [666.2s, 326], [672s, 331], [673s, 331], [673.2s, 494], [680s, 552], [688s, 524], [694s, 537], [694.2s, 322], [696s, 299], [699s, 306], [699.2s, 510], [704s, 523], [712s, 535], [720s, 533], [728s, 481], [736s, 464], [744s, 483], [746s, 487], [746.2s, 326], [752s, 331], [753s, 331], [753.2s, 494], [760s, 552], [768s, 524], [774s, 537], [774.2s, 322], [776s, 299], [779s, 306], [779.2s, 510], [784s, 523], [792s, 535], [800s, 533], [808s, 481], [816s, 464], [824s, 483], [826s, 487], [826.2s, 326], [832s, 331], [833s, 331], [833.2s, 494], [840s, 552], [848s, 524], [854s, 537], [854.2s, 322], [856s, 299], [859s, 306], [859.2s, 510], [864s, 523], [872s, 535], [880s, 533], [888s, 481], [896s, 464], [904s, 483]]
      stagger: 2333ms
    cameras:
      - {group: platform, count: 120, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 120, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 160, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
  - name: city
    count: 14
    link:
      max_mbps: 520
      rtt: 20ms
      capacity: [[0s, 472], [8s, 452], [16s, 381], [24s, 378], [29s, 394], [29.2s, 264], [32s, 259], [36s, 257], [36.2s, 383], [40s, 410], [48s, 382], [56s, 405], [56.2s, 243], [61s, 246], [61.2s, 411], [64s, 352], [72s, 419], [80s, 472], [88s, 452], [96s, 381], [104s, 378], [109s, 394], [109.2s, 264], [112s, 259], [116s, 257], [116.2s, 383], [120s, 410], [128s, 382], [136s, 405], [136.2s, 243], [141s, 246], [141.2s, 411], [144s, 352], [152s, 419], [160s, 472], [168s, 452], [176s, 381], [184s, 378], [189s, 394], [189.2s, 264], [192s, 259], [196s, 257], [196.2s, 383], [200s, 410], [208s, 382], [216s, 405], [216.2s, 243], [221s, 246], [221.2s, 411], [224s, 352], [232s, 419], [240s, 472], [248s, 452], [256s, 381], [264s, 378], [269s, 394], [269.2s, 264], [272s, 259], [276s, 257], [276.2s, 383], [280s, 410], [288s, 382], [296s, 405], [296.2s, 243], [301s, 246], [301.2s, 411], [304s, 352], [312s, 419], [320s, 472], [328s, 452], [336s, 381], [344s, 378], [349s, 394], [349.2s, 264], [352s, 259], [356s, 257], [356.2s, 383], [360s, 410], [368s, 382], [376s, 405], [376.2s, 243], [381s, 246], [381.2s, 411], [384s, 352], [392s, 419], [400s, 472], [408s, 452], [416s, 381], [424s, 378], [429s, 394], [429.2s, 264], [432s, 259], [436s, 257], [436.2s, 383], [440s, 410], [448s, 382], [456s, 405], [456.2s, 243], [461s, 246], [461.2s, 411], [464s, 352], [472s, 419], [480s, 472], [488s, 452], [496s, 381], [504s, 378], [509s, 394], [509.2s, 264], [512s, 259], [516s, 257], [516.2s, 383], [520s, 410], [528s, 382], [536s, 405], [536.2s, 243], [541s, 246], [541.2s, 411], [544s, 352], [552s, 419], [560s, 472], [568s, 452], [576s, 381], [584s, 378], [589s, 394], [589.2s, 264], [592s, 259], [596s, 257], [596.2s, 383], [600s, 410], [608s, 382], [616s, 405], [616.2s, 243], [621s, 246], [621.2s, 411], [624s, 352], [632s, 419], [640s, 472], [648s, 452], [656s, 381], [664s, 378], [669s, 394], [669.2s, 264], [672s, 259], [676s, 257], [676.2s, 383], [680s, 410], [688s, 382], [696s, 405], [696.2s, 243], [701s, 246], [701.2s, 411], [704s, 352], [712s, 419], [720s, 472], [728s, 452], [736s, 381], [744s, 378], [749s, 394], [749.2s, 264], [752s, 259], [756s, 257], [756.2s, 383], [760s, 410], [768s, 382], [776s, 405], [776.2s, 243], [781s, 246], [781.2s, 411], [784s, 352], [792s, 419], [800s, 472], [808s, 452], [816s, 381], [824s, 378], [829s, 394], [829.2s, 264], [832s, 259], [836s, 257], [836.2s, 383], [840s, 410], [848s, 382], [856s, 405], [856.2s, 243], [861s, 246], [861.2s, 411], [864s, 352], [872s, 419], [880s, 472], [888s, 452], [896s, 381], [904s, 378]]
      stagger: 1000ms
    cameras:
      - {group: platform, count: 90, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 90, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 120, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
  - name: suburb
    count: 14
    link:
      max_mbps: 350
      rtt: 30ms
      capacity: [[0s, 281], [8s, 286], [16s, 295], [24s, 303], [32s, 256], [32.2s, 172], [39s, 164], [39.2s, 244], [40s, 252], [48s, 259], [56s, 267], [58s, 245], [58.2s, 147], [63s, 139], [63.2s, 231], [64s, 228], [72s, 269], [80s, 281], [88s, 286], [96s, 295], [104s, 303], [112s, 256], [112.2s, 172], [119s, 164], [119.2s, 244], [120s, 252], [128s, 259], [136s, 267], [138s, 245], [138.2s, 147], [143s, 139], [143.2s, 231], [144s, 228], [152s, 269], [160s, 281], [168s, 286], [176s, 295], [184s, 303], [192s, 256], [192.2s, 172], [199s, 164], [199.2s, 244], [200s, 252], [208s, 259], [216s, 267], [218s, 245], [218.2s, 147], [223s, 139], [223.2s, 231], [224s, 228], [232s, 269], [240s, 281], [248s, 286], [256s, 295], [264s, 303], [272s, 256], [272.2s, 172], [279s, 164], [279.2s, 244], [280s, 252], [288s, 259], [296s, 267], [298s, 245], [298.2s, 147], [303s, 139], [303.2s, 231], [304s, 228], [312s, 269], [320s, 281], [328s, 286], [336s, 295], [344s, 303], [352s, 256], [352.2s, 172], [359s, 164], [359.2s, 244], [360s, 252], [368s, 259], [376s, 267], [378s, 245], [378.2s, 147], [383s, 139], [383.2s, 231], [384s, 228], [392s, 269], [400s, 281], [408s, 286], [416s, 295], [424s, 303], [432s, 256], [432.2s, 172], [439s, 164], [439.2s, 244], [440s, 252], [448s, 259], [456s, 267], [458s, 245], [458.2s, 147], [463s, 139], [463.2s, 231], [464s, 228], [472s, 269], [480s, 281], [488s, 286], [496s, 295], [504s, 303], [512s, 256], [512.2s, 172], [519s, 164], [519.2s, 244], [520s, 252], [528s, 259], [536s, 267], [538s, 245], [538.2s, 147], [543s, 139], [543.2s, 231], [544s, 228], [552s, 269], [560s, 281], [568s, 286], [576s, 295], [584s, 303], [592s, 256], [592.2s, 172], [599s, 164], [599.2s, 244], [600s, 252], [608s, 259], [616s, 267], [618s, 245], [618.2s, 147], [623s, 139], [623.2s, 231], [624s, 228], [632s, 269], [640s, 281], [648s, 286], [656s, 295], [664s, 303], [672s, 256], [672.2s, 172], [679s, 164], [679.2s, 244], [680s, 252], [688s, 259], [696s, 267], [698s, 245], [698.2s, 147], [703s, 139], [703.2s, 231], [704s, 228], [712s, 269], [720s, 281], [728s, 286], [736s, 295], [744s, 303], [752s, 256], [752.2s, 172], [759s, 164], [759.2s, 244], [760s, 252], [768s, 259], [776s, 267], [778s, 245], [778.2s, 147], [783s, 139], [783.2s, 231], [784s, 228], [792s, 269], [800s, 281], [808s, 286], [816s, 295], [824s, 303], [832s, 256], [832.2s, 172], [839s, 164], [839.2s, 244], [840s, 252], [848s, 259], [856s, 267], [858s, 245], [858.2s, 147], [863s, 139], [863.2s, 231], [864s, 228], [872s, 269], [880s, 281], [888s, 286], [896s, 295], [904s, 303]]
      stagger: 1000ms
    cameras:
      - {group: platform, count: 60, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 60, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 80, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
  - name: halt
    count: 10
    link:
      max_mbps: 210
      rtt: 40ms
      capacity: [[0s, 165], [8s, 174], [16s, 170], [24s, 162], [32s, 189], [35s, 168], [35.2s, 112], [40s, 107], [42s, 115], [42.2s, 172], [48s, 158], [56s, 150], [60s, 153], [60.2s, 92], [64s, 105], [65s, 105], [65.2s, 175], [72s, 169], [80s, 165], [88s, 174], [96s, 170], [104s, 162], [112s, 189], [115s, 168], [115.2s, 112], [120s, 107], [122s, 115], [122.2s, 172], [128s, 158], [136s, 150], [140s, 153], [140.2s, 92], [144s, 105], [145s, 105], [145.2s, 175], [152s, 169], [160s, 165], [168s, 174], [176s, 170], [184s, 162], [192s, 189], [195s, 168], [195.2s, 112], [200s, 107], [202s, 115], [202.2s, 172], [208s, 158], [216s, 150], [220s, 153], [220.2s, 92], [224s, 105], [225s, 105], [225.2s, 175], [232s, 169], [240s, 165], [248s, 174], [256s, 170], [264s, 162], [272s, 189], [275s, 168], [275.2s, 112], [280s, 107], [282s, 115], [282.2s, 172], [288s, 158], [296s, 150], [300s, 153], [300.2s, 92], [304s, 105], [305s, 105], [305.2s, 175], [312s, 169], [320s, 165], [328s, 174], [336s, 170], [344s, 162], [352s, 189], [355s, 168], [355.2s, 112], [360s, 107], [362s, 115], [362.2s, 172], [368s, 158], [376s, 150], [380s, 153], [380.2s, 92], [384s, 105], [385s, 105], [385.2s, 175], [392s, 169], [400s, 165], [408s, 174], [416s, 170], [424s, 162], [432s, 189], [435s, 168], [435.2s, 112], [440s, 107], [442s, 115], [442.2s, 172], [448s, 158], [456s, 150], [460s, 153], [460.2s, 92], [464s, 105], [465s, 105], [465.2s, 175], [472s, 169], [480s, 165], [488s, 174], [496s, 170], [504s, 162], [512s, 189], [515s, 168], [515.2s, 112], [520s, 107], [522s, 115], [522.2s, 172], [528s, 158], [536s, 150], [540s, 153], [540.2s, 92], [544s, 105], [545s, 105], [545.2s, 175], [552s, 169], [560s, 165], [568s, 174], [576s, 170], [584s, 162], [592s, 189], [595s, 168], [595.2s, 112], [600s, 107], [602s, 115], [602.2s, 172], [608s, 158], [616s, 150], [620s, 153], [620.2s, 92], [624s, 105], [625s, 105], [625.2s, 175], [632s, 169], [640s, 165], [648s, 174], [656s, 170], [664s, 162], [672s, 189], [675s, 168], [675.2s, 112], [680s, 107], [682s, 115], [682.2s, 172], [688s, 158], [696s, 150], [700s, 153], [700.2s, 92], [704s, 105], [705s, 105], [705.2s, 175], [712s, 169], [720s, 165], [728s, 174], [736s, 170], [744s, 162], [752s, 189], [755s, 168], [755.2s, 112], [760s, 107], [762s, 115], [762.2s, 172], [768s, 158], [776s, 150], [780s, 153], [780.2s, 92], [784s, 105], [785s, 105], [785.2s, 175], [792s, 169], [800s, 165], [808s, 174], [816s, 170], [824s, 162], [832s, 189], [835s, 168], [835.2s, 112], [840s, 107], [842s, 115], [842.2s, 172], [848s, 158], [856s, 150], [860s, 153], [860.2s, 92], [864s, 105], [865s, 105], [865.2s, 175], [872s, 169], [880s, 165], [888s, 174], [896s, 170], [904s, 162]]
      stagger: 1400ms
    cameras:
      - {group: platform, count: 21, weight: 4, top: [0.8, 0.98], half_mbps: [0.3, 2.5], steep: [1, 2], scene_every: 60s}
      - {group: concourse, count: 21, weight: 2, top: [0.8, 0.98], half_mbps: [0.15, 1.5], steep: [1, 1.6], scene_every: 60s}
      - {group: corridor, count: 28, weight: 1, demand_mbps: [2, 8], top: [0.8, 0.98], half_mbps: [0.08, 1], steep: [1, 1.3], scene_every: 60s}
events:
  - {at: 20s, do: pause, node: busiest, for: 1s}
  - {at: 20.1s, do: incident, station: city-1, cameras: 20, for: 4s}
  - {at: 30s, do: partition, node: "follower:interchange-5", from: cameras, one_way: true, for: 1s}
  - {at: 30.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 40s, do: pause, node: "leader:halt-2", for: 3s}
  - {at: 40.1s, do: incident, station: halt-2, cameras: 20, for: 4s}
  - {at: 50s, do: partition, node: "leader:suburb-6", from: peers, one_way: true, for: 5s}
  - {at: 50.1s, do: incident, station: suburb-6, cameras: 20, for: 4s}
  - {at: 60s, do: partition, node: "leader:halt-8", from: cameras, for: 4s}
  - {at: 60.1s, do: incident, station: halt-8, cameras: 20, for: 4s}
  - {at: 70s, do: kill, node: "leader:interchange-6", for: 5s}
  - {at: 70.1s, do: incident, station: interchange-6, cameras: 20, for: 4s}
  - {at: 80s, do: reboot, station: suburb-9, for: 4s}
  - {at: 80.1s, do: incident, station: suburb-9, cameras: 20, for: 4s}
  - {at: 90s, do: kill, node: busiest, for: 1s}
  - {at: 90.1s, do: incident, station: halt-7, cameras: 20, for: 4s}
  - {at: 100s, do: kill, node: busiest, for: 5s}
  - {at: 100.1s, do: incident, station: city-12, cameras: 20, for: 4s}
  - {at: 110s, do: partition, node: busiest, from: peers, one_way: true, for: 5s}
  - {at: 110.1s, do: incident, station: city-5, cameras: 20, for: 4s}
  - {at: 120s, do: mute, station: halt-7, cameras: 50, for: 5s}
  - {at: 120.1s, do: incident, station: halt-7, cameras: 20, for: 4s}
  - {at: 130s, do: mute, station: interchange-2, cameras: 50, for: 3s}
  - {at: 130.1s, do: incident, station: interchange-2, cameras: 20, for: 4s}
  - {at: 140s, do: pause, node: "leader:suburb-1", for: 5s}
  - {at: 140.1s, do: incident, station: suburb-1, cameras: 20, for: 4s}
  - {at: 150s, do: kill, node: busiest, for: 2s}
  - {at: 150.1s, do: incident, station: suburb-14, cameras: 20, for: 4s}
  - {at: 160s, do: partition, node: "leader:suburb-7", from: peers, one_way: true, for: 3s}
  - {at: 160.1s, do: incident, station: suburb-7, cameras: 20, for: 4s}
  - {at: 170s, do: slow_disk, node: "leader:interchange-3", delay: 1000ms, for: 2s}
  - {at: 170.1s, do: incident, station: interchange-3, cameras: 20, for: 4s}
  - {at: 180s, do: partition, node: "follower:suburb-10", from: peers, one_way: true, for: 1s}
  - {at: 180.1s, do: incident, station: suburb-10, cameras: 20, for: 4s}
  - {at: 190s, do: kill, node: all, for: 1s}
  - {at: 190.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 200s, do: blind, station: interchange-1, for: 4s}
  - {at: 200.1s, do: incident, station: interchange-1, cameras: 20, for: 4s}
  - {at: 210s, do: partition, node: "leader:halt-6", from: all, one_way: true, for: 4s}
  - {at: 210.1s, do: incident, station: halt-6, cameras: 20, for: 4s}
  - {at: 220s, do: mute, station: city-1, cameras: 50, for: 1s}
  - {at: 220.1s, do: incident, station: city-1, cameras: 20, for: 4s}
  - {at: 230s, do: blind, station: halt-1, for: 2s}
  - {at: 230.1s, do: incident, station: halt-1, cameras: 20, for: 4s}
  - {at: 240s, do: mangle, station: interchange-1, duplicate: 0.05, reorder: 0.02, delay: 4s, for: 2s}
  - {at: 240.1s, do: incident, station: interchange-1, cameras: 20, for: 4s}
  - {at: 250s, do: kill, node: "follower:interchange-5", for: 3s}
  - {at: 250.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 260s, do: kill, node: "leader:city-3", for: 3s, disk: old}
  - {at: 260.1s, do: incident, station: city-3, cameras: 20, for: 4s}
  - {at: 270s, do: kill, node: busiest, for: 3s, disk: empty}
  - {at: 270.1s, do: incident, station: suburb-3, cameras: 20, for: 4s}
  - {at: 280s, do: slow_disk, node: "leader:city-1", delay: 300ms, for: 2s}
  - {at: 280.1s, do: incident, station: city-1, cameras: 20, for: 4s}
  - {at: 290s, do: kill, node: "leader:city-14", for: 3s}
  - {at: 290.1s, do: incident, station: city-14, cameras: 20, for: 4s}
  - {at: 300s, do: partition, node: "leader:suburb-5", from: peers, for: 4s}
  - {at: 300.1s, do: incident, station: suburb-5, cameras: 20, for: 4s}
  - {at: 310s, do: partition, node: "leader:halt-1", from: cameras, one_way: true, for: 3s}
  - {at: 310.1s, do: incident, station: halt-1, cameras: 20, for: 4s}
  - {at: 320s, do: pause, node: "leader:interchange-5", for: 3s}
  - {at: 320.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 330s, do: kill, node: busiest, for: 4s, disk: old}
  - {at: 330.1s, do: incident, station: city-8, cameras: 20, for: 4s}
  - {at: 340s, do: pause, node: "follower:suburb-6", for: 5s}
  - {at: 340.1s, do: incident, station: suburb-6, cameras: 20, for: 4s}
  - {at: 350s, do: clock, station: halt-6, step: -60s, drift_ppm: 500}
  - {at: 350.1s, do: incident, station: halt-6, cameras: 20, for: 4s}
  - {at: 360s, do: pause, node: "follower:city-13", for: 1s}
  - {at: 360.1s, do: incident, station: city-13, cameras: 20, for: 4s}
  - {at: 370s, do: pause, node: busiest, for: 4s}
  - {at: 370.1s, do: incident, station: halt-4, cameras: 20, for: 4s}
  - {at: 380s, do: clock, station: city-8, step: -60s, drift_ppm: -500}
  - {at: 380.1s, do: incident, station: city-8, cameras: 20, for: 4s}
  - {at: 390s, do: kill, node: "leader:city-12", for: 3s, disk: old}
  - {at: 390.1s, do: incident, station: city-12, cameras: 20, for: 4s}
  - {at: 400s, do: clock, station: suburb-13, step: -60s, drift_ppm: -500}
  - {at: 400.1s, do: incident, station: suburb-13, cameras: 20, for: 4s}
  - {at: 410s, do: clock, node: "leader:interchange-3", step: 3600s, drift_ppm: -500}
  - {at: 410.1s, do: incident, station: interchange-3, cameras: 20, for: 4s}
  - {at: 420s, do: kill, node: all, for: 1s}
  - {at: 420.1s, do: incident, station: suburb-10, cameras: 20, for: 4s}
  - {at: 430s, do: slow_disk, node: "leader:city-2", delay: 50ms, for: 3s}
  - {at: 430.1s, do: incident, station: city-2, cameras: 20, for: 4s}
  - {at: 440s, do: partition, node: busiest, from: peers, one_way: true, for: 2s}
  - {at: 440.1s, do: incident, station: halt-4, cameras: 20, for: 4s}
  - {at: 450s, do: clock, station: city-9, step: -60s, drift_ppm: -500}
  - {at: 450.1s, do: incident, station: city-9, cameras: 20, for: 4s}
  - {at: 460s, do: clock, node: "leader:city-14", step: 60s, drift_ppm: -500}
  - {at: 460.1s, do: incident, station: city-14, cameras: 20, for: 4s}
  - {at: 470s, do: pause, node: "leader:halt-2", for: 5s}
  - {at: 470.1s, do: incident, station: halt-2, cameras: 20, for: 4s}
  - {at: 480s, do: partition, node: "leader:halt-4", from: cameras, for: 2s}
  - {at: 480.1s, do: incident, station: halt-4, cameras: 20, for: 4s}
  - {at: 490s, do: partition, node: "leader:city-8", from: all, one_way: true, for: 4s}
  - {at: 490.1s, do: incident, station: city-8, cameras: 20, for: 4s}
  - {at: 500s, do: partition, node: "leader:halt-6", from: peers, one_way: true, for: 1s}
  - {at: 500.1s, do: incident, station: halt-6, cameras: 20, for: 4s}
  - {at: 510s, do: kill, node: "leader:halt-9", for: 5s, disk: old}
  - {at: 510.1s, do: incident, station: halt-9, cameras: 20, for: 4s}
  - {at: 520s, do: kill, node: busiest, for: 5s}
  - {at: 520.1s, do: incident, station: halt-3, cameras: 20, for: 4s}
  - {at: 530s, do: partition, node: "follower:suburb-10", from: cameras, for: 3s}
  - {at: 530.1s, do: incident, station: suburb-10, cameras: 20, for: 4s}
  - {at: 540s, do: partition, node: "leader:halt-5", from: all, for: 3s}
  - {at: 540.1s, do: incident, station: halt-5, cameras: 20, for: 4s}
  - {at: 550s, do: kill, node: "follower:suburb-3", for: 4s, disk: old}
  - {at: 550.1s, do: incident, station: suburb-3, cameras: 20, for: 4s}
  - {at: 560s, do: clock, station: suburb-6, step: -60s, drift_ppm: -500}
  - {at: 560.1s, do: incident, station: suburb-6, cameras: 20, for: 4s}
  - {at: 570s, do: partition, node: "leader:suburb-14", from: all, one_way: true, for: 2s}
  - {at: 570.1s, do: incident, station: suburb-14, cameras: 20, for: 4s}
  - {at: 580s, do: pause, node: "leader:city-6", for: 3s}
  - {at: 580.1s, do: incident, station: city-6, cameras: 20, for: 4s}
  - {at: 590s, do: partition, node: "leader:suburb-13", from: cameras, for: 4s}
  - {at: 590.1s, do: incident, station: suburb-13, cameras: 20, for: 4s}
  - {at: 600s, do: blind, station: interchange-5, for: 1s}
  - {at: 600.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 610s, do: reboot, station: suburb-2, for: 3s}
  - {at: 610.1s, do: incident, station: suburb-2, cameras: 20, for: 4s}
  - {at: 620s, do: clock, station: halt-10, step: -60s, drift_ppm: -500}
  - {at: 620.1s, do: incident, station: halt-10, cameras: 20, for: 4s}
  - {at: 630s, do: blind, station: suburb-3, for: 5s}
  - {at: 630.1s, do: incident, station: suburb-3, cameras: 20, for: 4s}
  - {at: 640s, do: mute, station: suburb-5, cameras: 50, for: 2s}
  - {at: 640.1s, do: incident, station: suburb-5, cameras: 20, for: 4s}
  - {at: 650s, do: kill, node: "leader:suburb-4", for: 5s}
  - {at: 650.1s, do: incident, station: suburb-4, cameras: 20, for: 4s}
  - {at: 660s, do: partition, node: "leader:suburb-5", from: cameras, for: 4s}
  - {at: 660.1s, do: incident, station: suburb-5, cameras: 20, for: 4s}
  - {at: 670s, do: reboot, station: halt-10, for: 5s}
  - {at: 670.1s, do: incident, station: halt-10, cameras: 20, for: 4s}
  - {at: 680s, do: clock, node: "leader:suburb-11", step: 3600s, drift_ppm: 500}
  - {at: 680.1s, do: incident, station: suburb-11, cameras: 20, for: 4s}
  - {at: 690s, do: partition, node: "follower:interchange-3", from: peers, for: 1s}
  - {at: 690.1s, do: incident, station: interchange-3, cameras: 20, for: 4s}
  - {at: 700s, do: reboot, station: city-6, for: 2s}
  - {at: 700.1s, do: incident, station: city-6, cameras: 20, for: 4s}
  - {at: 710s, do: partition, node: busiest, from: peers, one_way: true, for: 1s}
  - {at: 710.1s, do: incident, station: suburb-11, cameras: 20, for: 4s}
  - {at: 720s, do: partition, node: busiest, from: peers, one_way: true, for: 4s}
  - {at: 720.1s, do: incident, station: suburb-4, cameras: 20, for: 4s}
  - {at: 730s, do: pause, node: "leader:halt-4", for: 1s}
  - {at: 730.1s, do: incident, station: halt-4, cameras: 20, for: 4s}
  - {at: 740s, do: kill, node: all, for: 1s}
  - {at: 740.1s, do: incident, station: interchange-3, cameras: 20, for: 4s}
  - {at: 750s, do: kill, node: "follower:city-1", for: 3s, disk: empty}
  - {at: 750.1s, do: incident, station: city-1, cameras: 20, for: 4s}
  - {at: 760s, do: kill, node: "leader:interchange-5", for: 4s}
  - {at: 760.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 770s, do: pause, node: "leader:city-6", for: 4s}
  - {at: 770.1s, do: incident, station: city-6, cameras: 20, for: 4s}
  - {at: 780s, do: partition, node: "leader:interchange-5", from: peers, one_way: true, for: 4s}
  - {at: 780.1s, do: incident, station: interchange-5, cameras: 20, for: 4s}
  - {at: 790s, do: mangle, station: city-11, duplicate: 0.05, reorder: 0.02, delay: 4s, for: 5s}
  - {at: 790.1s, do: incident, station: city-11, cameras: 20, for: 4s}
  - {at: 800s, do: clock, station: halt-2, step: -60s, drift_ppm: 500}
  - {at: 800.1s, do: incident, station: halt-2, cameras: 20, for: 4s}
  - {at: 810s, do: clock, station: halt-2, step: -60s, drift_ppm: -500}
  - {at: 810.1s, do: incident, station: halt-2, cameras: 20, for: 4s}
  - {at: 820s, do: partition, node: busiest, from: all, one_way: true, for: 1s}
  - {at: 820.1s, do: incident, station: city-2, cameras: 20, for: 4s}
  - {at: 830s, do: kill, node: "leader:hub-1", for: 5s, disk: empty}
  - {at: 830.1s, do: incident, station: hub-1, cameras: 20, for: 4s}
  - {at: 840s, do: clock, station: city-5, step: -60s, drift_ppm: 500}
  - {at: 840.1s, do: incident, station: city-5, cameras: 20, for: 4s}
  - {at: 850s, do: mute, station: city-14, cameras: 50, for: 3s}
  - {at: 850.1s, do: incident, station: city-14, cameras: 20, for: 4s}
  - {at: 860s, do: kill, node: busiest, for: 5s, disk: empty}
  - {at: 860.1s, do: incident, station: halt-3, cameras: 20, for: 4s}
  - {at: 870s, do: kill, node: "leader:halt-10", for: 5s}
  - {at: 870.1s, do: incident, station: halt-10, cameras: 20, for: 4s}
  - {at: 880s, do: slow_disk, node: "follower:city-6", delay: 1000ms, for: 1s}
  - {at: 880.1s, do: incident, station: city-6, cameras: 20, for: 4s}
  - {at: 890s, do: kill, node: "leader:interchange-1", for: 5s}
  - {at: 890.1s, do: incident, station: interchange-1, cameras: 20, for: 4s}
