# A backup at a pin from before the upgrade expires later ids

- **Found by:** the upgrades' tester, with 0.2.0 and 0.3.0.
- **Promise:** After an import, the resend of an id from after the backup runs once.
- **Symptom:** A pin, a UUIDv7 and 6.5 million other commits preceded the upgrade. After `export --at` that pin and an import, the UUIDv7 got `EXPIRED`. Nothing ran twice.
- **Cause:** Earlier releases dropped their id files without saving their ages, so `serve_export` uses the greatest time of all forgotten ids.
- **Open.** The times at the pin are gone by the upgrade, since a pin does not keep the log's records. A database whose id committed
  just before the pin has the same id files, so any lower bound would let that id run twice.
- **Tests:** `an_export_at_a_pin_from_before_the_upgrade_expires_no_later_id`, which is expected to fail, and
  `tests/bugs/manual/upgraded_pin_backup_expires_later_id.py`, which needs the earlier build.
