# Two runs of one simulation seed had different traces

- **Found by** a run of 100,000 seeds on ce5f6d4, at a low priority on a busy machine.
- **Symptom:** Seed 23472 failed the check of determinism. No seed had a violation, and three replays of that seed passed.
- **Open.** The cause is unknown, and no test shows it.
