#include "worker.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <iostream>
#include <ranges>
#include <thread>

#include "../burst_log.h"
#include "burst_figures.h"
#include "edge/delivery/request_pause.h"
#include "overlay/input/catalogue.h"

namespace touchline::bench {
namespace {

using namespace std::chrono_literals;

/// Requests that are read together cost fewer wakings.
constexpr int gathering_ms = 20;
constexpr auto flush_after_burst = 1s;
/// Enough to keep the link busy while a sleep runs over.
constexpr auto pacing_lead = 1ms;

double thread_cpu_us() {
  return cpu_us(CLOCK_THREAD_CPUTIME_ID);
}

}  // namespace

worker::worker(worker_options options, const segment_store& store, int wakeup)
    : options_(std::move(options)),
      store_(store),
      wakeup_(wakeup),
      listener_(io::listen_on(options_.listen)) {
  events_.add(listener_.get(), EPOLLIN, has_callers_);
  events_.add(wakeup_, EPOLLIN, has_segment_);
}

void worker::run() {
  for (;;) {
    const bool had_work = events_.first_queued_ms(util::priority::peers).has_value();
    const bool more_waits = events_.collect(had_work ? 0 : 100, 0) == io::poller::max_batch;
    events_.run_batch(util::priority::peers);
    if (std::exchange(has_segment_.raised, false)) {
      take_segments();
    }
    if (std::exchange(has_callers_.raised, false)) {
      accept_viewers();
    }
    if (clock::now() >= flush_due_) {
      flush_due_ = clock::time_point::max();
      receipts_.flush();
    }
    if (!std::exchange(reads_promptly_, false) && !more_waits && !had_work) {
      pollfd segment{.fd = wakeup_, .events = POLLIN};
      poll(&segment, 1, gathering_ms);
    }
  }
}

void worker::accept_viewers() {
  while (io::unique_fd socket{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    viewers_.emplace_back(*this, viewers_.size())
        .stream.open(std::move(socket), options_.tls != nullptr ? options_.tls->accept() : nullptr);
  }
  reads_promptly_ = true;
}

void worker::serve(viewer& who, std::uint32_t events) {
  reads_promptly_ |= who.stream.queued_bytes() > 0;
  who.stream.notice(events);
  std::string_view input = who.stream.read(request_);
  if (!who.input.empty()) {
    input = who.input.append(input);
  }
  // A viewer sends one request at a time, and only a list of receipts comes as a body.
  const bool whole = input.ends_with(input.starts_with("POST") ? "]}" : "\r\n\r\n");
  const bool refused = whole ? !take_request(who, input) : input.size() >= request_.size();
  who.input = std::string(whole ? "" : input);
  if (refused || who.stream.ended()) {
    who.stream.close();
  } else if (who.stream.has_input()) {
    who.stream.revisit();
  }
}

bool worker::take_request(viewer& who, std::string_view request) {
  if (request.starts_with("POST")) {
    take_posted_receipts(who, request);
    return true;
  }
  request.remove_prefix(request.find(' ') + 1);
  const std::string_view target = request.substr(0, request.find(' '));
  if (segments_.empty() || !target.starts_with(peer_prefix)) {
    // A player asks again. A worker on another host sets its clock by the header.
    const auto now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    who.stream.write({std::string_view(
        fmt::format("HTTP/1.1 204 No Content\r\nTouchline-Cluster-Time: {}\r\n\r\n", now_ms))});
    reads_promptly_ = true;
    return true;
  }
  if (target.ends_with("/live.m3u8")) {
    who.stream.write({std::string_view(playlist_)});
    who.stream.queue_session_ticket();
    who.stream.flush();
    return true;
  }
  const auto& newest_segment = segments_.rbegin()->second;
  const auto asked = parse_peer_path(target.substr(0, target.find('?')), newest_segment->match);
  if (!asked) {
    return false;
  }
  if (const std::size_t at = target.find("ack="); at != std::string_view::npos) {
    who.acked = receipts_.take(target.substr(at + 4), 1);
    who.acked_at_flush = receipts_.flushes();
  }
  if (asked->number < segments_.begin()->first.first) {
    return false;
  }
  const bool streams = newest_segment->sealed.planned_parts() > 1 &&
                       !segments_.contains({asked->number, 0}) &&
                       target.find("stream=1") != std::string_view::npos;
  hold_or_answer(who, asked->choice, {asked->number, streams ? 1 : 0});
  who.stream.queue_session_ticket();
  who.stream.flush();
  return true;
}

void worker::hold_or_answer(viewer& who, combination choice, segment_key wanted) {
  const auto found = segments_.find(wanted);
  if (found == segments_.end()) {
    held_[wanted][choice].push_back(&who);
    return;
  }
  shared_segment& segment = *found->second;
  segment.try_to_make(choice);
  answer(who, segment, choice, overlay::choice_members(segment.match.choices(), choice));
}

/// These are few, and are confirmed without waiting for their flush.
void worker::take_posted_receipts(viewer& who, std::string_view request) {
  const segment_list acked = receipts_.take(request.substr(request.rfind('[') + 2), 3);
  const std::string body = fmt::format(R"({{"acked":[{}]}})", fmt::join(acked, ","));
  who.stream.write(
      {std::string_view(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body))});
}

void worker::take_segments() {
  eventfd_t count = 0;
  eventfd_read(wakeup_, &count);
  const segment_store::segments before =
      std::exchange(segments_, store_.snapshot());  // freed after the burst
  for (const auto& [key, segment] : segments_) {
    if (const auto waiting = held_.extract(key)) {
      write_burst(*segment, waiting.mapped());
    }
  }
  write_playlist();
  flush_due_ = std::min(flush_due_, clock::now() + flush_after_burst);
}

/// As long as an edge's. It ends before any segment that has yet to come.
void worker::write_playlist() {
  constexpr std::uint64_t listed_segments = 30;
  const std::uint64_t oldest = segments_.empty() ? 0 : segments_.begin()->first.first;
  std::uint64_t end = oldest;
  while (segments_.contains({end, 0})) {
    ++end;
  }
  const std::uint64_t first = end - std::min(end - oldest, listed_segments);
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{}\n", first);
  for (std::uint64_t number = first; number < end; ++number) {
    fmt::format_to(std::back_inserter(text), "#EXTINF:2.000,\n{}.m4s\n", number);
  }
  playlist_ = fmt::format(
      "HTTP/1.1 200 OK\r\nContent-Type: application/vnd.apple.mpegurl\r\nAccess-Control-Allow-Origin: *\r\n"
      "Cache-Control: no-store\r\nContent-Length: {}\r\n\r\n{}",
      text.size(), text);
}

/// The slowest 1% are then those who each cost a composite, so they are many composites from the end.
std::vector<combination> worker::most_wanted_first(const by_combination& held) {
  std::vector<std::pair<std::size_t, combination>> sizes;
  for (const auto& [choice, group] : held) {
    sizes.emplace_back(group.size(), choice);
  }
  std::ranges::sort(sizes, std::greater(), &std::pair<std::size_t, combination>::first);
  const auto choices = std::views::values(sizes);
  return {choices.begin(), choices.end()};
}

void worker::write_burst(shared_segment& segment, const by_combination& held) {
  const double began_us = thread_cpu_us();
  burst_figures cost;
  std::vector<combination> elsewhere;
  const auto write_all = [&](combination choice) {
    const std::vector<viewer*>& group = held.at(choice);
    const std::string choices = overlay::choice_members(segment.match.choices(), choice);
    for (viewer* who : group) {
      answer(*who, segment, choice, choices);
    }
    cost.answers += group.size();
  };
  const auto make = [&](combination choice) {
    if (!segment.is_ready(choice)) {
      const double from_us = thread_cpu_us();
      cost.composites += segment.try_to_make(choice) ? 1 : 0;
      cost.compositing_us += thread_cpu_us() - from_us;
    }
  };
  const std::vector<combination> wanted = most_wanted_first(held);
  segment.offer(wanted);
  for (const combination choice : wanted) {
    make(choice);
    if (segment.is_ready(choice)) {
      write_all(choice);
    } else {
      elsewhere.push_back(choice);
    }
  }
  std::ranges::for_each(elsewhere, write_all);
  while (const auto offered = segment.take_offer()) {
    make(*offered);
  }
  const double ended_us = thread_cpu_us();
  std::cout << fmt::format("{} {:.0f} {} {:.0f} {:.0f}\n", cost.answers,
                           ended_us - began_us - cost.compositing_us, cost.composites, cost.compositing_us,
                           ended_us - std::exchange(period_began_us_, ended_us))
            << std::flush;
}

void worker::answer(viewer& who, const shared_segment& segment, combination choice,
                    std::string_view choices) {
  if (!who.stream.is_open()) {
    return;
  }
  const shared_bytes& composite = segment.bytes_of(choice);
  const bool streamed = segment.part > 0;
  const bool last = !streamed || std::cmp_equal(segment.part, segment.sealed.planned_parts());
  const receipt_log::receipt signed_as =
      last ? receipt_log::sign({who.id, segment.sealed.number()}) : receipt_log::receipt{};
  const std::string_view receipt(signed_as.data(), signed_as.size());
  head_.clear();
  tail_.clear();
  if (!streamed) {
    make_box(who, segment, choices, R"("receipt":"{}")", receipt);
    append_head(who, segment, box_.size() + composite->size());
    head_ += box_;
  } else {
    if (segment.part == 1) {
      append_head(who, segment, 0);
    }
    if (last) {
      make_box(who, segment, choices, R"("receipt":"{}","arrived":{})", receipt, segment.arrived_ms);
      tail_ = box_;
    }
    make_box(who, segment, choices, R"("bytes":{})", composite->size());
    fmt::format_to(std::back_inserter(head_), "{:x}\r\n{}", box_.size() + composite->size() + tail_.size(),
                   box_);
    tail_ += last ? "\r\n0\r\n\r\n" : "\r\n";
  }
  keep_pace(head_.size() + composite->size());
  who.stream.write({std::string_view(head_), composite, std::string_view(tail_)});
  reads_promptly_ |= who.stream.queued_bytes() > 0;
  if (!last) {
    hold_or_answer(who, choice, {segment.sealed.number(), segment.part + 1});
  }
}

template <class... Values>
void worker::make_box(const viewer& who, const shared_segment& segment, std::string_view choices,
                      fmt::format_string<const Values&...> last_members, const Values&... values) {
  json_.clear();
  fmt::format_to(std::back_inserter(json_),
                 FMT_COMPILE(R"({{"session":"{:032x}","segment":{},"preferences":{{"version":0,{}}},)"),
                 who.id, segment.sealed.number(), choices);
  fmt::format_to(std::back_inserter(json_), last_members, values...);
  json_ += '}';
  box_.clear();
  overlay::append_viewer_box(box_, segment.sealed, json_, segment.part);
}

void worker::append_head(viewer& who, const shared_segment& segment, std::size_t body_bytes) {
  const auto out = std::back_inserter(head_);
  fmt::format_to(out, FMT_COMPILE("HTTP/1.1 200 OK\r\nContent-Type: video/mp4\r\n"
                                  "Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n"
                                  "Cache-Control: no-store\r\n"));
  if (!who.acked.empty() && who.acked_at_flush < receipts_.flushes()) {
    fmt::format_to(out, "Touchline-Acked: {}\r\n", fmt::join(who.acked, ","));
    who.acked.clear();
  }
  if (segment.part > 0) {
    head_ += "Transfer-Encoding: chunked\r\nTouchline-Stream: 1\r\n\r\n";
    return;
  }
  const millis age_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms - segment.arrived_ms;
  if (const millis pause_ms = edge::request_pause_ms(segment_period_ms, age_ms, who.id); pause_ms > 0) {
    fmt::format_to(out, FMT_COMPILE("Touchline-Pause: {}\r\n"), pause_ms);
  }
  fmt::format_to(out, FMT_COMPILE("Content-Length: {}\r\nTouchline-Arrived: {}\r\n\r\n"), body_bytes,
                 segment.arrived_ms);
}

void worker::keep_pace(std::size_t bytes) {
  if (options_.mbit_s > 0) {
    std::this_thread::sleep_until(link_free_ - pacing_lead);
    link_free_ =
        std::max(link_free_, clock::now()) +
        std::chrono::nanoseconds(static_cast<long>(static_cast<double>(bytes) * 8000 / options_.mbit_s));
  }
}

}  // namespace touchline::bench
