// Which matches a node knows to be created, ended and deleted. Heartbeats name them, and do not count them:
// in a count, what only the receiver knows, as when etcd has lost it, would make up for what it lacks.
#pragma once

#include <boost/icl/closed_interval.hpp>
#include <boost/icl/interval_set.hpp>

#include "feed/wire.pb.h"
#include "model/types.h"

namespace touchline::feed {

class match_listing {
 public:
  using id_set = boost::icl::interval_set<match_id, std::less, boost::icl::closed_interval<match_id>>;

  /// Nothing is ever taken out.
  void add(const model::match_info& match);
  void describe(wire::position& held) const;
  [[nodiscard]] bool covers(const wire::position& named) const;

 private:
  id_set created_;
  id_set ended_;
  id_set deleted_;
};

}  // namespace touchline::feed
