# An ad's end can end a `splice_insert` early during an upgrade

**Found by** the model that mended [the lost return](upgrade-lost-a-breaks-return.md), by reading.

**How it showed.** In a unit test only. A `splice_insert` begins a break, segmentation descriptors mark an ad within it, and an origin of 0.6.0 takes an upload. The ad's end then returns viewers to the source.

**Cause.** A `splice_insert` has segmentation 0, which protobuf does not write. So when 0.6.0 merges the events, the break gets the ad's kind.

**Fix.** The bug is open. The fields of `cued_event` need explicit presence, so that their zeros are written.

**Test.** `cues.known_issue_an_ads_end_does_not_end_a_splice_insert_during_an_upgrade`, which is expected to fail.
