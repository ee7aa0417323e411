# G43: a rerun of bulk enrollment kept the old chain and settings

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Data directories were made before a rotation, and the sheet was rerun with the new chain. The station started at the old generation, and logged an order of removed keys.
- **Cause.** `publishRow` installed only if the certificate had changed. A corrected `--bootstrap` or `--witness-fingerprint` was dropped as silently.
- **Fix.** It installs a longer chain too. It rewrites a configuration that is exactly as enrollment wrote it and has never been used, and names the other devices.
  Refusing those would have blocked the sheet's new rows.
- **Test.** The script `device_rerun_current`.
