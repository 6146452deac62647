#include "player/viewer.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/compile.h>

#include <algorithm>

namespace touchline::player {
namespace {

constexpr millis stock_timeout_ms = 800;
constexpr millis buffered_segments = 3;
constexpr std::size_t stock_receipts_per_post = 5;
/// A smaller segment costs an edge less in one write than in one for each part
/// (journal/streamed-segments.md).
constexpr std::size_t min_streamed_bytes = std::size_t{64} << 10;

std::optional<std::int64_t> to_number(std::string_view text) {
  std::int64_t value = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &value) ? std::optional(value) : std::nullopt;
}

/// An answer's Touchline-Pause, or 0.
millis pause_of(const http::client_response& response) {
  return std::min(to_number(response.header("Touchline-Pause")).value_or(0), segment_period_ms / 2);
}

}  // namespace

std::optional<playlist_span> read_playlist(std::string_view text) {
  playlist_span span;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    segment_number number = 0;
    if (absl::ConsumePrefix(&line, "#EXT-X-MEDIA-SEQUENCE:") && absl::SimpleAtoi(line, &number)) {
      span.first = span.end = number;
    } else if (absl::ConsumePrefix(&line, "#EXT-X-SKIP:SKIPPED-SEGMENTS=") &&
               absl::SimpleAtoi(line, &number)) {
      span.end += number;
    } else if (absl::StartsWith(line, "#EXT-X-ENDLIST")) {
      span.ended = true;
    } else if (!line.empty() && line.front() != '#') {
      const absl::string_view name = line.substr(line.rfind('/') + 1);
      if (!absl::SimpleAtoi(name.substr(0, name.find(".m4s")), &number) || number != span.end++) {
        return std::nullopt;
      }
    }
  }
  return text.starts_with("#EXTM3U") ? std::optional(span) : std::nullopt;
}

std::string track_folder(track_id track) {
  return track == 0 ? "" : fmt::format("tracks/{}/", track);
}

viewer::viewer(viewer_group& group, viewer_observer& observer, player_kind kind)
    : group_(group),
      observer_(observer),
      http_(group.http()),
      session_(group, observer),
      hedger_(group, session_.urls(), session_.budget(), timeouts_, *this, observer),
      timer_(group.loop()),
      kind_(kind) {
  if (kind != player_kind::released) {
    session_.number_attempts();
    session_.keep_budget(kind == player_kind::live ? budget_for::all : budget_for::writes);
    http_.tls_sessions = http::make_tls_session_cache();
  }
}

void viewer::rewind_to(segment_number start) {
  return_to_live(start);
  rewound_ = {start, group_.loop().now_ms()};
  playable_end_ = 0;
  next_poll_ms_ = 0;
  wanted_wall_ms_ = group_.loop().wall_ms();
}

void viewer::return_to_live(segment_number next) {
  rewound_.reset();
  timeouts_ = timeouts();
  next_ = next;
}

void viewer::lose_connection() {
  if (watching()) {
    const bool in_flight = (connection_ && connection_->busy()) || (cdn_ && cdn_->busy());
    cdn_.reset();
    disconnect();
    recover_from_break();
    if (in_flight) {
      timer_.stop();
      request_soon();
    }
  }
}

void viewer::stall(millis for_ms, bool stop_reading) {
  stall_ms_ = for_ms;
  stall_reading_ = stop_reading && kind_ != player_kind::stock;
}

void viewer::request_soon() {
  group_.when_idle([this] { request_next(); });
}

void viewer::request_after(millis delay_ms) {
  timer_.once(delay_ms, [this] { request_soon(); });
}

void viewer::request_next() {
  if (!watching()) {
    return;
  }
  const millis now_ms = group_.loop().now_ms();
  if (const millis due_ms =
          rewound_ ? rewound_->at_ms + ((next_ - rewound_->start + 1 - buffered_segments) * segment_period_ms)
                   : now_ms;
      now_ms < due_ms) {
    request_after(due_ms - now_ms);
    return;
  }
  const millis stall_ms = std::exchange(stall_ms_, 0);
  const bool wants_segment = kind_ != player_kind::stock || next_ < playable_end_;
  if (stall_ms > 0 || (wanted_wall_ms_ == 0 && wants_segment)) {
    wanted_wall_ms_ = group_.loop().wall_ms() + stall_ms;
    history_ = {.first_sent_ms = now_ms + stall_ms};
  }
  if (stall_ms > 0 && !stall_reading_) {
    request_after(stall_ms);
  } else if (kind_ != player_kind::stock) {
    request_live_segment(stall_ms);
  } else if (wants_segment) {
    request_stock_segment();
  } else if (now_ms < next_poll_ms_) {
    request_after(next_poll_ms_ - now_ms);
  } else {
    request_playlist();
  }
}

std::string& viewer::segment_target(millis wait_ms) {
  static thread_local std::string target;
  target.assign(session_.path());
  fmt::format_to(std::back_inserter(target), FMT_COMPILE("/{}{}.m4s?wait={}"), track_folder(track_), next_,
                 wait_ms);
  target += takes_any_rendition_ ? "&rendition=any" : "";
  target += wants_stream_ ? "&stream=1" : "";
  target += cdn_parameter();
  session_.append_acks(target);
  return target;
}

void viewer::request_live_segment(millis unread_ms) {
  if (kind_ == player_kind::released) {
    connect(session_.origin());
    const millis wait_ms = released_timeouts_.wait_ms(group_.loop().wall_ms());
    send<&viewer::segment_answered>(
        {.target = segment_target(wait_ms),
         .timeout_ms = std::max(wait_ms, unread_ms) + released_timeouts::silence_ms});
  } else if (!connect_within_budget()) {
    request_after(session_.budget().wait_ms(need::essential));
    return;
  } else {
    const bool new_connection = source_ != connection_source::reused;
    const millis now_ms = group_.loop().now_ms();
    request_plan plan = timeouts_.plan(now_ms, history_);
    plan.expected_ms = std::max(plan.expected_ms, now_ms + unread_ms);
    // Only a standby can then tell a slow machine from a silent one.
    plan.patience_ms = hedger_.has_standby() && !new_connection ? patient_until_ms_ - now_ms : 0;
    const millis wait_ms = std::max(plan.wait_ms, plan.patience_ms);
    wait_ends_ms_ = new_connection || unread_ms > 0 ? std::nullopt : std::optional(now_ms + wait_ms);
    send<&viewer::live_request_answered>(
        {.target = segment_target(wait_ms), .timeout_ms = hedger::request_timeout_ms});
    hedger_.watch(*connection_, plan, source_);
  }
  if (unread_ms > 0) {
    connection_->pause_reading(true);
    timer_.once(unread_ms, [this] { connection_->pause_reading(false); });
  }
}

void viewer::request_stock_segment() {
  if (session_.unconfirmed() >= stock_receipts_per_post) {
    session_.post_acks();
  }
  connect_stock();
  send<&viewer::segment_answered>(
      {.target = fmt::format("{}/{}{}.m4s{}", session_.path(), track_folder(track_), next_,
                             takes_any_rendition_ ? "?rendition=any" : ""),
       .timeout_ms = stock_timeout_ms,
       .host = session_.shared_host()});
}

void viewer::request_playlist() {
  const std::string query =
      rewound_ ? fmt::format("?start={}{}", rewound_->start, rewound_->has_playlist ? "&_HLS_skip=YES" : "")
               : "";
  connect_stock();
  next_poll_ms_ = group_.loop().now_ms();
  send<&viewer::playlist_answered>(
      {.target = fmt::format("{}/{}live.m3u8{}", session_.path(), track_folder(track_), query),
       .timeout_ms = stock_timeout_ms,
       .host = session_.shared_host()});
}

std::unique_ptr<edge_connection> viewer::open_connection(std::string origin) {
  observer_.connecting();
  const millis round_trip_ms = observer_.round_trip_ms(origin);
  return group_.network().connect(std::move(origin), http_, round_trip_ms);
}

bool viewer::find_connection(const std::string& origin) {
  source_ = connection_source::reused;
  if (connection_ && connection_->is_open() && connection_->origin() == origin) {
    return true;
  }
  std::unique_ptr<edge_connection> adopted = hedger_.take_connection(origin);
  source_ = adopted ? connection_source::adopted : connection_source::dialled;
  if (adopted) {
    connection_ = std::move(adopted);
  }
  return source_ == connection_source::adopted;
}

void viewer::connect(const std::string& origin) {
  if (!find_connection(origin)) {
    connection_ = open_connection(origin);
  }
}

bool viewer::connect_within_budget() {
  const bool sent_on = std::exchange(sent_on_, false);
  if (find_connection(session_.origin())) {
    return true;
  }
  const std::string back =
      connection_ && connection_->is_open() ? connection_->origin() : hedger_.kept_origin();
  // When more edges have failed than two lost sites explain, the next is no more likely to do better.
  const need level = !back.empty() && failures_ > retry_budget::reserve ? need::optional : need::essential;
  if (sent_on || session_.budget().spend(level)) {
    connection_ = open_connection(session_.origin());
    return true;
  }
  if (back.empty()) {
    return false;
  }
  session_.urls().move_to(back);
  return find_connection(back);
}

void viewer::connect_stock() {
  connect(detour_.empty() ? session_.origin() : std::exchange(detour_, {}));
}

void viewer::disconnect() {
  hedger_.stop();
  connection_.reset();
}

void viewer::live_request_answered(const http::client_response& response) {
  if (response.status == 0 && hedger_.outlasts_own()) {
    return;
  }
  if (response.status == 200 || response.status == 204) {
    hedger_.own_answered();
    if (wait_ends_ms_) {
      timeouts_.answered(connection_->first_input_ms() - *wait_ends_ms_, response.status == 204);
    }
  }
  segment_answered(response);
}

void viewer::hedge_won(std::unique_ptr<edge_connection> connection, const http::client_response& response) {
  observer_.undelivered(next_, 0, connection_->origin());
  connection_ = std::move(connection);
  history_.failed_over = true;
  segment_answered(response);
}

void viewer::request_died() {
  source_ = connection_source::dialled;  // its machine has had its chance
  take_failure({});
}

void viewer::segment_answered(const http::client_response& response) {
  if (const std::string_view to = response.header("Location"); is_at_cdn(to)) {
    fetch_from_cdn(to, {.status = 200, .fields = response.fields});
    return;
  }
  if (response.status != 200 && response.status != 204) {
    take_failure(response);
    return;
  }
  failures_ = 0;
  redirects_ = 0;
  broken_from_.clear();
  session_.urls().served(response.header("Touchline-Site"));
  session_.confirm(response.header("Touchline-Acked"));
  heed_move(response);
  patient_until_ms_ = group_.loop().now_ms() + patience_of(response);
  if (const std::string_view url = response.header("Touchline-Video"); !url.empty()) {
    fetch_from_cdn(url, response);
  } else {
    take_answer(response, false);
  }
}

void viewer::take_answer(const http::client_response& response, bool from_cdn) {
  // The pause runs from the edge's answer.
  const millis spent_ms = from_cdn ? group_.loop().now_ms() - connection_->last_input_ms() : 0;
  const millis pause_ms = kind_ == player_kind::live ? pause_of(response) - spent_ms : 0;
  if (response.status == 200) {
    take_segment(response, from_cdn);
  } else {
    history_.polled = true;
    observer_.undelivered(next_, response.status, connection_->origin());
  }
  if (pause_ms > 0 && !rewound_) {
    // The pause is the edge's doing, so it counts in any wait.
    wanted_wall_ms_ = group_.loop().wall_ms();
    history_ = {.first_sent_ms = group_.loop().now_ms() + pause_ms};
    request_after(pause_ms);
  } else {
    request_soon();
  }
}

void viewer::take_segment(const http::client_response& response, bool from_cdn) {
  const std::string origin = connection_->origin();  // the observer may leave, which drops the connection
  delivery got{.number = next_++,
               .origin = origin,
               .wanted_ms = std::exchange(wanted_wall_ms_, 0),
               .sent_ms = connection_->sent_wall_ms(),
               .received_ms = group_.loop().wall_ms(),
               .arrived_ms = to_number(response.header("Touchline-Arrived"))};
  const bool streamed = !response.header("Touchline-Stream").empty();
  const auto stream = streamed ? split_stream(response.body) : std::nullopt;
  if (stream) {
    got.streamed = stream->parts;
    got.parts = stream->parts.back();
    got.box = read_viewer_box(stream->last_viewer_json);
    got.arrived_ms = got.box->arrived_ms;
  } else if (!streamed) {
    got.parts = split_segment(response.body);
    got.box = got.parts ? read_viewer_box(got.parts->viewer_json) : std::nullopt;
  }
  got.from_cdn = from_cdn;
  got.redirected_ads = response.header("Touchline-Ads");
  got.track = takes_any_rendition_ ? to_number(response.header("Touchline-Track")) : std::nullopt;
  if (got.parts && got.box && got.box->preferences && !got.box->receipt.empty()) {
    session_.keep_receipt(got.number, got.box->receipt, sponsor_in(got.parts->descriptor));
  }
  if (kind_ == player_kind::live) {
    history_.age_ms = to_number(response.header("Touchline-Age"));
    history_.polled |= streamed;  // it ended when the segment did
    if (!rewound_) {
      timeouts_.delivered(streamed ? connection_->last_input_ms() : connection_->first_input_ms(), history_);
    }
    wants_stream_ = response.body.size() >= min_streamed_bytes;
    hedger_.segment_delivered();
  } else if (kind_ == player_kind::released) {
    released_timeouts_.delivered(got.received_ms, got.arrived_ms);
  }
  observer_.delivered(got);
}

void viewer::playlist_answered(const http::client_response& response) {
  const auto span = response.status == 200 ? read_playlist(response.body) : std::nullopt;
  if (!span) {
    take_failure(response);
    return;
  }
  failures_ = 0;
  heed_move(response);
  if (rewound_) {
    rewound_->has_playlist = true;
  }
  observer_.listed(*span, connection_->sent_wall_ms(), connection_->origin());
  const segment_number end =
      span->ended ? span->end + 1 : span->end - std::min(span->end, stock_lag_segments);
  // RFC 8216, 6.3.4: an unchanged playlist is asked for again after half the usual time.
  next_poll_ms_ += end > playable_end_ ? segment_period_ms : segment_period_ms / 2;
  playable_end_ = std::max(playable_end_, end);
  request_soon();
}

void viewer::take_failure(const http::client_response& response) {
  const std::string origin = connection_->origin();
  const std::string location =
      response.status == 307 ? http::split_url(response.header("Location")).origin : "";
  const int status = response.status;
  std::unique_ptr<edge_connection> old = std::move(connection_);
  disconnect();
  const segment_number asked = next_;
  observer_.undelivered(asked, status, origin);
  if (next_ != asked) {
    retry(false);
    return;
  }
  if (is_final_refusal(status)) {
    stage_ = stage::ended;
    hedger_.close();
    return;
  }
  if (location.empty()) {
    status == 0 && source_ != connection_source::dialled ? recover_from_break() : fail_over();
    if (status != 0 && kind_ == player_kind::live && watching()) {
      hedger_.keep(std::move(old));
    }
  } else if (kind_ == player_kind::stock) {
    detour_ = location;
  } else {
    session_.urls().move_to(location);
    history_.failed_over = true;
    if (kind_ == player_kind::live && watching()) {
      connection_ = hedger_.take_connection(location);  // before the next standby replaces it
      hedger_.machine_assigned(std::move(old));
    }
  }
  retry(!location.empty());
}

/// A failover on the standby's connection costs no handshake. If a dial is needed anyway, it goes to the
/// viewer's own machine first. That is probably well, and then no other has to take the viewer over.
void viewer::recover_from_break() {
  const std::string own = broken_from_.empty() ? session_.origin() : std::exchange(broken_from_, {});
  if (kind_ != player_kind::live || session_.budget().wait_ms(need::optional) > 0) {
    fail_over();
  } else if (hedger_.has_spare()) {
    broken_from_ = own;
    fail_over();
  } else {
    history_.failed_over = true;
    if (own != session_.origin()) {
      session_.urls().mark_failed(session_.origin(), group_.loop().now_ms());
      session_.urls().move_to(own);
    }
  }
}

void viewer::fail_over() {
  history_.failed_over = true;
  if (kind_ == player_kind::live) {
    session_.urls().fail_over(group_.loop().now_ms());
  } else if (!reconnections_) {
    session_.urls().rotate();
  } else if (!session_.shared_host().empty()) {
    session_.urls().move_to(observer_.join_origin(++*reconnections_));
  }
}

void viewer::heed_move(const http::client_response& response) {
  if (!response.header("Touchline-Move").empty()) {
    fail_over();
  }
}

void viewer::retry(bool redirected) {
  if (kind_ == player_kind::live) {
    sent_on_ = redirected && ++redirects_ <= max_redirects;
    const millis pause_ms = sent_on_ ? 0 : pause_after_ms(++failures_, group_);
    pause_ms > 0 ? request_after(pause_ms) : request_soon();
    return;
  }
  // Other players keep no budget. A redirect counts as a failure too, so that a loop of them cannot spin.
  const auto round = static_cast<unsigned>(std::max<std::size_t>(session_.urls().count(), 2));
  if (++failures_ % round == 0) {
    request_after(group_.backoff_ms(failures_ / round));
  } else {
    request_soon();
  }
}

}  // namespace touchline::player
