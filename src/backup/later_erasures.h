// What a restore knows, on one host, of the revocations and erasures that were made after its backup.
//
// Every list adds its entries. Only two kinds can show that none is missing: one that the store which was
// backed up has written itself, and the operator's. Any other may have ended long ago, as that of a drill
// does.
#pragma once

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"

namespace touchline::backup {

/// What the operator gives a restore.
struct operators_word {
  std::optional<cluster::revocation_backup> list;
  bool is_current = false;  // the list is not just a copy that lies on this host
  bool waives = false;      // if no host has a whole list, the cluster is to go on without one
};

class later_erasures {
 public:
  /// `keys` are the backup's.
  later_erasures(const origin::stored_keys& keys, operators_word word);

  /// Takes a data folder's lists, of whatever stores.
  void add(cluster::revocation_backup list);
  /// Takes the list that the store which was backed up has left with a node, which the settings list so.
  void add_original(const cluster::node_entry& node, cluster::revocation_backup list);

  [[nodiscard]] const cluster::revocation_backup& list() const { return list_; }
  [[nodiscard]] cluster::list_verdict verdict() const { return verdict_; }
  /// Says whether a member has been erased from a match since the backup.
  [[nodiscard]] std::function<bool(member_id, match_id)> erased_since() const;

 private:
  void add_whole(cluster::revocation_backup list);

  cluster::cluster_map map_;
  cluster::page_map pages_;
  cluster::revocation_backup list_;
  cluster::list_verdict verdict_;
};

}  // namespace touchline::backup
