# A backup timed itself out on large segments

The model that tested backups got no backup of 4.5 MB segments over 12 Mbit/s.

Sixteen files shared the link, and each had 20 s in all. Only 20 s of silence now ends a request, for edges' ledgers too.

The test is `PatientFetch.OnlySilenceTimesItOut`.
