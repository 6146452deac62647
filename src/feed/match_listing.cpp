#include "feed/match_listing.h"

namespace touchline::feed {
namespace {

using id_set = match_listing::id_set;

void write(const id_set& ids, wire::id_runs& runs) {
  for (const id_set::interval_type& run : ids) {
    runs.add_bounds(run.lower());
    runs.add_bounds(run.upper());
  }
}

bool holds(const id_set& ids, const wire::id_runs& runs) {
  for (int at = 0; at + 1 < runs.bounds_size(); at += 2) {
    if (!boost::icl::contains(ids, id_set::interval_type(runs.bounds(at), runs.bounds(at + 1)))) {
      return false;
    }
  }
  return true;
}

}  // namespace

void match_listing::add(const model::match_info& match) {
  created_.add(match.id());
  if (match.ended_ms() != 0) {
    ended_.add(match.id());
  }
  if (match.deleted()) {
    deleted_.add(match.id());
  }
}

void match_listing::describe(wire::position& held) const {
  write(created_, *held.mutable_listing()->mutable_created());
  write(ended_, *held.mutable_listing()->mutable_ended());
  write(deleted_, *held.mutable_listing()->mutable_deleted());
}

bool match_listing::covers(const wire::position& named) const {
  return holds(created_, named.listing().created()) && holds(ended_, named.listing().ended()) &&
         holds(deleted_, named.listing().deleted());
}

}  // namespace touchline::feed
