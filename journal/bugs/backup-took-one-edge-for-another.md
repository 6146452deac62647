# A backup took one edge for another

The model that tested keys gave three edges one public URL. A complete backup restored with its totals void.

Whichever ledger answered was filed under the name that had been asked for. An edge now names itself, and another's answer counts as no copy.

The test is `ScriptedBackup.OneEdgeIsNotTakenForAnother`.
