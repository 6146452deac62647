#include "player/viewer.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/compile.h>

#include <algorithm>

namespace touchline::player {
namespace {

constexpr millis past_due_ms = 300;  // how far `wait` reaches past the time that the segment is due
constexpr millis least_wait_ms = 400;
constexpr millis silence_ms = 500;  // past `wait`, before the node is given up
constexpr millis stock_timeout_ms = 800;
constexpr millis due_drift_ms = 100;  // how much later than the last each segment may come to be expected
constexpr std::size_t stock_receipts_a_post = 5;

std::optional<millis> to_millis(std::string_view text) {
  millis value = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &value) ? std::optional(value) : std::nullopt;
}

}  // namespace

std::optional<playlist_span> read_playlist(std::string_view text) {
  playlist_span span;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    segment_number number = 0;
    if (absl::ConsumePrefix(&line, "#EXT-X-MEDIA-SEQUENCE:") && absl::SimpleAtoi(line, &number)) {
      span.first = span.end = number;
    } else if (absl::StartsWith(line, "#EXT-X-ENDLIST")) {
      span.ended = true;
    } else if (!line.empty() && line.front() != '#' &&
               (!absl::SimpleAtoi(line.substr(0, line.find(".m4s")), &number) || number != span.end++)) {
      return std::nullopt;
    }
  }
  return text.starts_with("#EXTM3U") ? std::optional(span) : std::nullopt;
}

viewer::viewer(viewer_group& group, viewer_observer& observer, player_kind kind)
    : group_(group), observer_(observer), session_(group, observer), timer_(group.loop()), kind_(kind) {}

void viewer::lose_connection() {
  if (watching()) {
    connection_.reset();
    session_.fail_over();
    if (std::exchange(in_flight_, false)) {
      timer_.stop();
      ask_soon();
    }
  }
}

void viewer::stall(millis for_ms, bool stop_reading) {
  stall_ms_ = for_ms;
  stall_reading_ = stop_reading && kind_ == player_kind::live;
}

void viewer::ask_soon() {
  group_.when_idle([this] { ask(); });
}

void viewer::ask_after(millis delay_ms) {
  timer_.once(delay_ms, [this] { ask_soon(); });
}

void viewer::ask() {
  if (!watching()) {
    return;
  }
  const millis now_ms = group_.loop().wall_ms();
  const millis stall_ms = std::exchange(stall_ms_, 0);
  const bool wants_segment = kind_ == player_kind::live || next_ < playable_end_;
  if (stall_ms > 0 || (asked_ms_ == 0 && wants_segment)) {
    asked_ms_ = now_ms + stall_ms;
  }
  if (stall_ms > 0 && !stall_reading_) {
    ask_after(stall_ms);
  } else if (wants_segment) {
    ask_segment(stall_ms);
  } else if (now_ms < due_ms_) {
    ask_after(due_ms_ - now_ms);
  } else {
    ask_playlist();
  }
}

void viewer::ask_segment(millis unread_ms) {
  static thread_local std::string target;
  target.assign(session_.path());
  fmt::format_to(std::back_inserter(target), FMT_COMPILE("/{}.m4s"), next_);
  millis timeout_ms = stock_timeout_ms;
  if (kind_ == player_kind::live) {
    const millis wait_ms = std::clamp(due_ms_ + past_due_ms - group_.loop().wall_ms(), least_wait_ms,
                                      segment_period_ms + past_due_ms);
    fmt::format_to(std::back_inserter(target), FMT_COMPILE("?wait={}"), wait_ms);
    session_.append_acks(target);
    timeout_ms = wait_ms + silence_ms;
  } else if (session_.unconfirmed() >= stock_receipts_a_post) {
    session_.post_acks();
  }
  connect(detour_.empty() ? session_.origin() : std::exchange(detour_, {}));
  send<&viewer::segment_answered>(
      {.target = target, .timeout_ms = std::max(timeout_ms, unread_ms + silence_ms)});
  if (unread_ms > 0) {
    connection_->pause_reading(true);
    timer_.once(unread_ms, [this] { connection_->pause_reading(false); });
  }
}

void viewer::ask_playlist() {
  const std::string target = session_.path() + "/live.m3u8";
  connect(detour_.empty() ? session_.origin() : std::exchange(detour_, {}));
  send<&viewer::playlist_answered>({.target = target, .timeout_ms = stock_timeout_ms});
}

void viewer::connect(const std::string& origin) {
  if (!connection_ || connected_to_ != origin) {
    connected_to_ = origin;
    connection_ = std::make_unique<http::http_connection>(group_.loop(), origin, group_.http());
  }
}

void viewer::segment_answered(const http::client_response& answer) {
  if (answer.status != 200 && answer.status != 204) {
    take_refusal(answer);
    return;
  }
  failures_ = 0;
  session_.confirm(answer.header("Touchline-Acked"));
  if (answer.status == 200) {
    take_segment(answer);
  } else {
    observer_.undelivered(next_, answer.status, connected_to_);
  }
  ask_soon();
}

void viewer::take_segment(const http::client_response& answer) {
  delivery got{.number = next_++,
               .origin = connected_to_,
               .asked_ms = std::exchange(asked_ms_, 0),
               .sent_ms = sent_ms_,
               .received_ms = group_.loop().wall_ms(),
               .arrived_ms = to_millis(answer.header("Touchline-Arrived")),
               .parts = split_segment(answer.body)};
  got.box = got.parts ? read_viewer_box(got.parts->viewer_json) : std::nullopt;
  if (got.box && got.box->preferences && !got.box->receipt.empty()) {
    session_.keep_receipt(got.number, got.box->receipt, got.box->preferences->names.sponsor);
  }
  if (kind_ == player_kind::live) {
    // One late segment must not make the viewer slow to notice silence at the next.
    const millis existed_ms = std::min(got.received_ms, got.arrived_ms.value_or(got.received_ms));
    due_ms_ = std::min(existed_ms, due_ms_ == 0 ? existed_ms : due_ms_ + due_drift_ms) + segment_period_ms;
  }
  observer_.delivered(got);
}

void viewer::playlist_answered(const http::client_response& answer) {
  const auto span = answer.status == 200 ? read_playlist(answer.body) : std::nullopt;
  if (!span) {
    take_refusal(answer);
    return;
  }
  failures_ = 0;
  observer_.listed(*span, sent_ms_, connected_to_);
  const segment_number end =
      span->ended ? span->end + 1 : span->end - std::min(span->end, stock_lag_segments);
  // RFC 8216, 6.3.4: an unchanged playlist is asked for again after half the usual time.
  due_ms_ = sent_ms_ + (end > playable_end_ ? segment_period_ms : segment_period_ms / 2);
  playable_end_ = std::max(playable_end_, end);
  ask_soon();
}

void viewer::take_refusal(const http::client_response& answer) {
  observer_.undelivered(next_, answer.status, connected_to_);
  std::string location = answer.status == 307 ? http::split_url(answer.header("Location")).origin : "";
  if (answer.status == 410) {
    stage_ = stage::ended;
    return;
  }
  if (location.empty()) {
    session_.fail_over();
  } else if (kind_ == player_kind::stock) {
    detour_ = std::move(location);
  } else {
    session_.move_to(std::move(location));
  }
  connection_.reset();
  retry();
}

void viewer::retry() {
  // A redirect counts as a failure too, so that a loop of them cannot spin.
  const auto round = static_cast<unsigned>(std::max<std::size_t>(session_.url_count(), 2));
  if (++failures_ % round == 0) {
    ask_after(group_.backoff_ms(failures_ / round));
  } else {
    ask_soon();
  }
}

}  // namespace touchline::player
