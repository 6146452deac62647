// Keeps in etcd what each origin's keys require of the others. An origin that has missed a rotation of
// `mesh_key` hears no node, but can still change the store, so this is how it learns that its tokens are
// retired.
#pragma once

#include "admin/origin_status.h"
#include "origin/etcd/etcd.h"

namespace touchline::origin {

class stored_key_state {
 public:
  stored_key_state(util::scheduler& clock, node_id self, etcd& store, admin::origin_status& status);

 private:
  void exchange();
  void take(const outcome& result);

  node_id self_;
  etcd& store_;
  admin::origin_status& status_;
  std::optional<key_value> own_;  // nothing until etcd has been read
  util::timer timer_;
};

}  // namespace touchline::origin
