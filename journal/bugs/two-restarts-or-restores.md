# Two `restart`s stopped two origins, and two `restore`s lost files

Partly open.

**Found by** an operator tester, a model.

**How it showed.** A second `restart` found every origin healthy while the first was still reaching its host, and stopped another. A
`restore` that was repeated while the first still ran could leave data with files missing, which a third run then took for whole.

**Cause.** Neither took a lock. Two restores fill the same draft folder.

**Fix.** `restart` holds `restart.lock` in the operator's folder, and `restore` holds each data folder. A second is refused.

**What is left.** A `restart` on another machine has another folder. That needs a lease at the origins, which was not tried.

**Tests.** `waiting.a_second_restart_stops_no_node`, its expected failure from a copy of the folder, and
`waiting.a_restore_leaves_alone_a_data_folder_that_another_is_writing`.
