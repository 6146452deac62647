# One start with a section missing from the settings made edges erase their shards

**Found by** a tester who followed up leads, a model. It was known that such a file misattributes data, but not that it erases any.

**How it showed.** In a file without `id` lines, a removed machine's section was deleted. Nothing became healthy, and the right file was
put back after 15 s. By then 12 of 40 confirmed changes and 12 of 40 impressions were gone.

**Cause.** An edge took its id from its place in the file, and at once discarded each stored shard whose entry did not name that id.

**Fix.** A shard is discarded only when an entry that names this machine is replaced by a newer one that does not. The log is then
compacted, since a restart no longer clears what it holds of that shard. A data folder also gets the mark `kept-by.NAME.ID`, and a node
refuses to start on another's.

**Options.** Writing the mark at the first start would have fixed a wrong id for good, and refused the right file. It is written once a map
from the origins has confirmed the id. So a folder of an earlier release has none at first, and needs the first rule.

**Tests.** `ShardRepair.EdgesThatStartOnceOnEachOthersDisksEraseNothing` and `data_folder.a_node_refuses_one_that_was_kept_under_another_name_or_id`.
