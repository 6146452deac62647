#include "edge/cdn/cdn_pointers.h"

#include <cmath>

#include "util/bytes.h"

namespace touchline::edge {
namespace {

/// As long as the player module goes on saying that it was failed.
constexpr millis avoid_failed_ms = 30'000;

/// Weighted rendezvous hashing: the highest score wins, which each CDN has for its weight's share of
/// sessions.
double score_of(const cluster::cdn_settings& cdn, const session_id& session) {
  const double uniform =
      std::ldexp(static_cast<double>(util::stable_hash(cdn.url, session.random) >> 12) + 0.5, -52);
  return cdn.weight / -std::log(uniform);
}

}  // namespace

cdn_pointers::cdn_pointers(util::scheduler& clock, const cluster::cluster_clock& time,
                           const std::vector<cluster::cdn_settings>& cdns,
                           const std::function<std::string()>& secret)
    : clock_(clock), time_(time), period_(clock) {
  for (const cluster::cdn_settings& each : cdns) {
    cdns_.emplace_back(each, secret);
  }
  if (!cdns_.empty()) {
    period_.every(segment_period_ms, [this] { misses_.end_period(); });
  }
}

cdn_use cdn_pointers::pass_over_failed(const session_id& session, cdn_state& viewer, cdn_use use,
                                       track_segment wanted, bool sound) const {
  if (viewer.avoided.any() && clock_.now_ms() >= viewer.avoids_until_ms) {
    viewer.avoided.reset();
  }
  std::optional<cdn_pointer>& last = viewer.pointed(sound);
  // An app says that it was failed for a while after, and may then be given another rendition.
  const bool came_back = last && (use == cdn_use::failed ? last->to.number == wanted.number
                                                         : use == cdn_use::by_url && last->to == wanted);
  if (!came_back && use != cdn_use::failed) {
    return use;
  }
  if (came_back || viewer.avoided.none()) {  // or else another edge sent it there
    viewer.avoided.set(came_back ? last->at : cdn_for(session, viewer));
    viewer.avoids_until_ms = clock_.now_ms() + avoid_failed_ms;
  }
  if ((working_ & ~viewer.avoided).none()) {
    return use;
  }
  last.reset();
  return use == cdn_use::failed ? cdn_use::by_header : use;
}

cdn_index cdn_pointers::cdn_for(const session_id& session, const cdn_state& viewer) const {
  const auto rank = [&](cdn_index each) {
    return std::tuple(working_[each], !viewer.avoided[each], score_of(cdns_[each].settings(), session));
  };
  cdn_index best = 0;
  for (cdn_index each = 1; each < static_cast<cdn_index>(cdns_.size()); ++each) {
    best = rank(each) > rank(best) ? each : best;
  }
  return best;
}

bool cdn_pointers::affords(cdn_index at, const shared_object& composite, std::size_t bytes,
                           miss_budget::room spare) {
  return misses_.admit(util::stable_hash(composite.path(), at), bytes, spare, clock_.now_ms());
}

std::string cdn_pointers::url_of(cdn_index at, const shared_object& object, node_id self) const {
  return cdns_[at].url_of(object.path(), time_.now_ms().value_or(clock_.wall_ms()), self);
}

}  // namespace touchline::edge
