# Open: during an upgrade, a viewer who went back got another ad, which earned

**Found by** the independent check, which a model wrote, in an [upgrade](../upgrades-to-0.7.0.md) from 0.6.0 of a match with an ad server. It showed for two viewers, in one run of three.

**How it showed.** Each had watched a break, and acknowledged its ads. Later they fetched those segments again, at an edge that had just been upgraded, while another edge still ran 0.6.0. They got a different ad, with receipts. The totals then lacked six confirmed events of that ad, and had two of another that the judge could not account for.

The same run had 26 receipts for the rest of an ad that the viewer never began. All came before the last edge was upgraded, and most of those that we read came from edges of 0.6.0.

**Cause.** It has not been traced, and no fix has been tried. The changelog says to upgrade between matches that have an ad server.

**Test.** It takes the old program, which the tests do not have. It showed in `independent relocate --by-changelog --upgrade-only --lineup contract --seed 9062`.
