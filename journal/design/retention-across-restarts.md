# Retention across restarts

The samples now hold running time instead of the wall clock's: see [running-time.md](running-time.md).

## The problem

440 s of `chaos` at 30,000 commits/s used about 27 GB of disk. That is what the run writes in all: three copies
of an 11 MB/s log, two copies of its changes, and the filler. So nothing was being freed, although the tests of
truncation and of version collection passed.

Both periods were measured in process memory. A log node truncated what the page nodes had held for 120 s *of its
own uptime*, and a primary raised the horizon after 60 s of its own. Under `chaos` a node rarely lives that long.
The same would happen in production with `retention = "24h"` and a deployment every day.

## Options

| Option | Why not, or why |
|---|---|
| Shorter periods in `chaos.toml` | Hides the bug |
| The segment files' modification times | A rebuilt disk has new ones, and they say nothing of the page nodes |
| Each node saves its own samples | `chaos` wipes each log disk about every two minutes, and half of its compute starts are cold |
| Samples in the retention record | A new record format, which every embedder reads |
| The log nodes save wall-clock samples and copy them in recovery. The status reply carries the expired commit LSN | **Chosen.** Only optional protobuf fields and one trait method with a default |

The log samples the end of the last entry that holds only commits, and not its own end. On an idle database the
end is a retention record just past the last commit, and a horizon there would expire the current state's LSN at
the moment of the next commit.

## Measurements

Scaled down, on 8 cores that other work shared: `porthold bench chaos --seed 3 --set duration=420s --set
commits_per_second=5000 --set queries_per_second=300 --set connections=64`. Single runs. Sizes are MiB over all
nodes of a role, about 120, 240 and 420 s into the scenario.

| Run | Log disks | Page disks | Log nodes' memory |
|---|---|---|---|
| Before | 1,423, 2,893, 4,510 | 802, 1,859, 2,253 | 604, 870, 1,188 |
| After | 1,477, 1,843, 1,722 | 828, 1,687, 2,068 | 516, 735, 891 |
| After, seed 11, `page_count=200000` | 1,430, 1,705, 1,780 | 528, 863, 940 | 855, 934, 991 |

The page disks of the second run still grow, and that is data: among 390 million pages, most payments and all
filler write bytes that were never written before. With 200,000 pages they level off too. The computes' memory was
level in every run.

The harness itself grows with the run, by design: its history is on disk, and the check at the end takes about
90 bytes of memory for each commit. An hour at 30,000 commits/s would need about 11 GB.
