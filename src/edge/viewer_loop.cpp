#include "edge/viewer_loop.h"

#include "admin/routes.h"
#include "edge/delivery/viewer_census.h"
#include "edge/routes/match_lookup.h"
#include "manifest/targets.h"
#include "model/deliveries.h"
#include "model/session_text.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

/// Of all loops together. The control loop takes them before any other work, so this bounds what a flood of
/// them can add to one of its turns.
constexpr std::size_t max_operator_requests = 4096;

/// Empty if the target is not under a session's URL.
std::string_view token_in(std::string_view target) {
  constexpr std::string_view prefix = "/v1/s/";
  if (!target.starts_with(prefix)) {
    return {};
  }
  target.remove_prefix(prefix.size());
  return target.substr(0, target.find('/'));
}

sessions::loop_context store_context(loop_index place, util::scheduler& clock, util::mailbox& inbox,
                                     mirror& known) {
  const auto counts_deliveries = [&known](match_id id) {
    const feed::match* match = known.find(id);
    return match == nullptr || model::counts_deliveries(match->as_ended().choices());
  };
  const auto segment_ms = [&known](match_id id) {
    const feed::match* match = known.find(id);
    return match != nullptr ? manifest::usual_segment_ms(*match) : segment_period_ms;
  };
  return {clock, inbox, known.view(), known.time(), util::random_u64(), place, counts_deliveries, segment_ms};
}

}  // namespace

std::optional<std::size_t> loop_for_target(std::string_view target, std::uint32_t loops) {
  const std::optional<session_id> session = auth::session_named_in(token_in(target));
  return session ? std::optional<std::size_t>(loop_of(*session, loops)) : std::nullopt;
}

viewer_loop::viewer_loop(const control_parts& control, loop_index place, util::scheduler& clock,
                         util::mailbox& inbox, mirror& known, viewer_link& link)
    : mirror_(known),
      signer_(known.secrets().session_keys),
      access_log_(clock, signer_, control.settings.access_log_one_in),
      store_(sessions::make_loop_sessions(store_context(place, clock, inbox, known), control.sessions)),
      core_({.control = control.core,
             .loop = place,
             .clock = clock,
             .inbox = inbox,
             .view = known.view(),
             .feed = known,
             .outage = known,
             .sessions = *store_,
             .time = known.time(),
             .signer = signer_,
             .link = link,
             .on_wait = [this](millis wait_ms) { waits_.record(wait_ms); },
             .shared_urls = control.settings.shared_urls,
             .cdns = control.settings.cdns,
             .cdn_secret = [this] { return mirror_.secrets().cdn_secret; }}),
      joins_(edge_, control.settings.sign_in.max_sessions, &playlists_.timelines()),
      provider_(control.provider != nullptr
                    ? std::make_unique<provider_mirror>(clock, inbox, *control.provider, place.count)
                    : nullptr),
      sign_in_(control.settings, known.secrets(), known.view(), known.time(), provider_.get()),
      descriptions_(known.secrets(), sign_in_, match_finder_for(clock, known),
                    std::bind_front(&viewer_loop::read_image, this)),
      to_control_(clock, inbox, control.operators, max_operator_requests / place.count),
      territories_(edge_, control.settings.geo),
      router_(edge_, sign_in_,
              {core_.segments(), core_.standbys(), playlists_, joins_, sessions_, territories_,
               std::bind_front(&viewer_loop::handle_other, this)}),
      self_(clock, inbox, *this) {
  if (!control.settings.cdns.empty()) {
    shared_route_.emplace(edge_, core_.segments(), known.secrets());
  }
  known.watch([this](const feed::match& match) { playlists_.match_changed(match); });
}

void viewer_loop::reach_ad_servers_by(ads::web_getter get) {
  core_.segments().decisions().reach_servers_by(std::move(get),
                                                std::bind_front(&territory_gate::address_of, &territories_));
}

void viewer_loop::handle(const http::request& request, const http::response_handle& reply) {
  access_log_.sample(request, reply);
  if (refused_for_old_keys(request, reply)) {
    return;
  }
  if (shared_route_ && request.path.starts_with(shared_route_prefix)) {
    shared_route_->get(request, reply);
  } else {
    router_.handle(request, reply);
  }
}

/// Viewers whose URLs this node can still read keep their video.
bool viewer_loop::refused_for_old_keys(const http::request& request,
                                       const http::response_handle& reply) const {
  if (!mirror_.missed_a_rotation() || !request.path.starts_with("/v1/")) {
    return false;
  }
  const std::string_view token = token_in(request.path);
  const bool in_doubt = !request.bearer().empty() || (!token.empty() && !signer_.read_token(token));
  if (in_doubt) {
    reply.problem(503, cluster::retired_keys_problem);
  }
  return in_doubt;
}

/// Only the control loop can tell whether a token of the staff's has been retired.
void viewer_loop::handle_other(const http::request& request, const http::response_handle& reply) {
  if (admin::is_staff_token(mirror_.secrets(), request.bearer()) || !descriptions_.handle(request, reply)) {
    to_control_.forward(request, reply);
  }
}

void viewer_loop::read_image(std::string_view hash, std::function<void(shared_bytes)> done) {
  mirror_.fetch(hash, [this, done = std::move(done)](const shared_bytes& image) {
    core_.segments().spare().add(image ? image->size() : 0,
                                 [image, done](bool may_send) { done(may_send ? image : nullptr); });
  });
}

loop_figures viewer_loop::figures() const {
  return {.segments_sent = core_.stats().segments_sent(),
          .plain_sent = core_.stats().plain_sent(),
          .joins = joins_.joins(),
          .joins_refused = joins_.joins_refused(),
          .lingering = router_.lingering(),
          .holds_deliveries = store_->holds_deliveries(),
          .waits = waits_,
          .census = take_census(edge_.viewers, mirror_, edge_.clock.now_ms()),
          .shared = edge_.screens.report(),
          .watched = core_.stats().playback().watched(edge_),
          .served = core_.stats().playback().served()};
}

util::json viewer_loop::playback_of(const std::vector<std::string>& sessions) const {
  util::json known = util::json::object();
  for (const std::string& text : sessions) {
    util::json account = core_.stats().playback().describe(parse_session(text).value_or(session_id{}), edge_);
    if (!account.is_null()) {
      known[text] = std::move(account);
    }
  }
  return known;
}

}  // namespace touchline::edge
