#include "transcoder/reader.h"

extern "C" {
#include <libavutil/time.h>
}

#include <algorithm>
#include <thread>

#include "transcoder/dialler.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr std::int64_t second_us = 1'000'000;
/// How far the reader goes ahead of the encoder, or of real time. No live source starts with more in hand.
constexpr std::int64_t max_live_lead_us = 60 * second_us;
/// Enough to put a badly interleaved file in order.
constexpr std::int64_t max_recording_lead_us = max_hole_us;
constexpr std::size_t max_queued_bytes = std::size_t{256} << 20;
/// A source that comes in bursts is never seen to keep pace.
constexpr std::int64_t max_start_us = 8 * second_us;
/// A source that ends or fills the queue at its start is a recording if it came this much faster than it
/// plays.
constexpr std::int64_t min_recording_speed = 4;
constexpr std::int64_t silence_warning_us = 5 * second_us;
/// In MPEG-TS a frame is known to be whole only when the next starts, and the parser then waits for one more.
constexpr std::int64_t frames_held_by_demuxer = 2;
constexpr auto poll_period = std::chrono::milliseconds(10);

std::size_t weight_of(const source_packet& packet) {
  return static_cast<std::size_t>(packet.data->size) + sizeof(AVPacket) + sizeof(timed_packet);
}

}  // namespace

reader::reader(input_options input, std::size_t commentaries, omissions& left_out,
               std::function<bool()> stopping)
    : input_(std::move(input)), stopping_(std::move(stopping)) {
  log::info("waiting for the input", {{"input", input_.shown()}});
  std::thread([this, commentaries, &left_out] { run(commentaries, left_out); }).detach();
}

void reader::run(std::size_t commentaries, omissions& left_out) {
  std::string failure;
  try {
    dialler(input_, commentaries, left_out,
            {.answered = std::bind_front(&reader::on_answer, this),
             .packet =
                 [this](source_packet packet) {
                   add(std::move(packet));
                   return !stopping_();
                 },
             .is_live =
                 [this] {
                   const std::scoped_lock lock(mutex_);
                   return judge_by_speed();
                 }})
        .run();
  } catch (const std::runtime_error& error) {
    failure = error.what();
  }
  const std::scoped_lock lock(mutex_);
  failure_ = failure;
  ended_ = true;
  changed_.notify_all();
}

void reader::on_answer(const source_contents& contents) {
  const std::scoped_lock lock(mutex_);
  source_ = source_info{.rate = contents.rate.value_or(frame_rate{}),
                        .sounds = contents.sounds,
                        .rate_known = contents.rate.has_value()};
  live_ = contents.is_recording ? std::optional(false) : std::nullopt;
  opened_us_ = av_gettime_relative();
  pictures_heard_us_.assign(frames_held_by_demuxer + 1, opened_us_);
}

/// Whether it is live, for when no more is going to come that could tell.
bool reader::judge_by_speed() {
  if (!live_) {
    live_ = input_.is_always_live() ||
            picture_us_ - given_us_ < min_recording_speed * (av_gettime_relative() - opened_us_);
  }
  return *live_;
}

void reader::add(source_packet packet) {
  const std::int64_t now_us = av_gettime_relative();
  std::unique_lock lock(mutex_);
  const std::int64_t time_us = place(packet, now_us);
  queued_bytes_ += weight_of(packet);
  std::deque<timed_packet>& queue = queues_[packet.track];
  queue.push_back({std::move(packet), time_us, std::max(timeline_.position_us(), picture_us_), picture_us_,
                   timeline_.picture_shift_us(), lost_us_});
  changed_.notify_all();
  while (is_full()) {
    wait(lock);
  }
}

/// For how long a live source gave nothing before this picture, if that is more than its ordinary pauses.
std::int64_t reader::outage_us(const source_packet& picture, std::int64_t now_us) const {
  const std::int64_t silence_us = picture.offered_us ? *picture.offered_us - offered_us_ - picture.segment_us
                                                     : now_us - pictures_heard_us_.front();
  const std::int64_t usual_us = std::max({second_us, segment_us_, picture.segment_us});
  return live_.value_or(false) && silence_us > usual_us ? silence_us : 0;
}

/// Moves the packet's timestamps to the timeline, and gives its place there.
std::int64_t reader::place(const source_packet& packet, std::int64_t now_us) {
  AVPacket& data = *packet.data;
  const bool is_picture = packet.track == picture_track;
  const std::int64_t stamp_us = is_picture || data.pts == AV_NOPTS_VALUE ? data.dts : data.pts;
  const std::int64_t former_shift_us = timeline_.picture_shift_us();
  std::int64_t shift_us = former_shift_us;
  if (stamp_us != AV_NOPTS_VALUE) {
    // A live source cannot have lost more than the time for which nothing came. The last pictures before a
    // pause come out of the demuxer only after it.
    const std::int64_t hole_us = live_.value_or(false)
                                     ? std::min(now_us - pictures_heard_us_.front() + second_us, max_hole_us)
                                     : max_hole_us;
    shift_us = is_picture ? timeline_.place_picture({stamp_us, data.duration}, hole_us)
                          : timeline_.place_sound(packet.track, {stamp_us, data.duration});
  }
  av::shift(data, shift_us);
  if (!is_picture) {
    return stamp_us != AV_NOPTS_VALUE ? stamp_us + shift_us : picture_us_;
  }
  if (stamp_us == AV_NOPTS_VALUE && data.pts == AV_NOPTS_VALUE) {  // a bare elementary stream
    data.dts = picture_us_ + data.duration;
  }
  picture_us_ = data.dts != AV_NOPTS_VALUE ? data.dts : data.pts;
  if (shift_us != former_shift_us) {
    clock_.splice();
    const std::int64_t jump_us = former_shift_us - shift_us;
    lost_us_ += jump_us > 0 ? std::min(jump_us, outage_us(packet, now_us)) : outage_us(packet, now_us);
  }
  offered_us_ = packet.offered_us.value_or(0);
  segment_us_ = packet.segment_us;
  pictures_heard_us_.pop_front();
  pictures_heard_us_.push_back(now_us);
  if (!play_offset_us_) {
    play_offset_us_ = now_us - picture_us_;
    given_us_ = picture_us_;
  }
  // A frame is sent after it is filmed, so its presentation time, which is the later, gives the better bound.
  const std::int64_t shown_us = std::clamp(data.pts, picture_us_, picture_us_ + second_us);
  clock_.observe((shown_us + (frames_held_by_demuxer * data.duration)) / 1000,
                 packet.offered_us.value_or(now_us) / 1000);
  return picture_us_;
}

std::int64_t reader::lead_us() const {
  const std::int64_t now_us = av_gettime_relative();
  // No source's clock gains a part in a thousand.
  const std::int64_t played_us = now_us + ((now_us - opened_us_) / 1000) - *play_offset_us_;
  return picture_us_ - std::min(played_us, given_us_);
}

bool reader::is_full() const {
  return queued_bytes_ > max_queued_bytes ||
         (play_offset_us_ && lead_us() > (live_.value_or(true) ? max_live_lead_us : max_recording_lead_us));
}

void reader::wait(std::unique_lock<std::mutex>& lock) {
  changed_.wait_for(lock, poll_period);
  const std::int64_t now_us = av_gettime_relative();
  if (source_ && live_.value_or(true) &&
      now_us - std::max(pictures_heard_us_.back(), warned_us_) > silence_warning_us) {
    warned_us_ = now_us;
    log::warn("no video is coming from the input", {{"input", input_.shown()}});
  }
}

std::optional<source_info> reader::await_start() {
  std::unique_lock lock(mutex_);
  for (; !live_; wait(lock)) {
    if (!source_ && !failure_.empty()) {
      throw std::runtime_error(failure_);
    }
    if (!source_) {
      if (stopping_()) {
        return std::nullopt;
      }
      continue;
    }
    const std::int64_t open_for_us = av_gettime_relative() - opened_us_;
    if (ended_ || is_full()) {
      judge_by_speed();
    } else if (clock_.keeps_pace() || open_for_us > max_start_us || stopping_()) {
      live_ = true;
    }
  }
  source_->live = *live_;
  return source_;
}

std::deque<timed_packet>* reader::earliest_queue() {
  std::deque<timed_packet>* earliest = nullptr;
  for (auto& [track, queue] : queues_) {
    if (!queue.empty() && (earliest == nullptr || queue.front().time_us < earliest->front().time_us)) {
      earliest = &queue;
    }
  }
  return earliest;
}

std::optional<timed_packet> reader::next() {
  std::unique_lock lock(mutex_);
  for (;; wait(lock)) {
    std::deque<timed_packet>* queue = earliest_queue();
    if (queue == nullptr ? ended_ || stopping_() : !*live_ && stopping_()) {
      return std::nullopt;
    }
    if (queue == nullptr) {
      continue;
    }
    if (const std::int64_t time_us = queue->front().time_us;
        *live_ || !play_offset_us_ || time_us + *play_offset_us_ <= av_gettime_relative()) {
      timed_packet taken = std::move(queue->front());
      queue->pop_front();
      queued_bytes_ -= weight_of(taken.packet);
      given_us_ = taken.packet.track == picture_track ? time_us : given_us_;
      changed_.notify_all();
      return taken;
    }
  }
}

void reader::check() const {
  const std::scoped_lock lock(mutex_);
  if (!failure_.empty()) {
    throw std::runtime_error(failure_);
  }
}

millis reader::arrival_ms(std::int64_t time_us) const {
  const std::scoped_lock lock(mutex_);
  const millis monotonic_ms =
      *live_ ? clock_.arrival_ms(time_us / 1000) : (time_us + *play_offset_us_) / 1000;
  return monotonic_ms + ((av_gettime() - av_gettime_relative()) / 1000);
}

}  // namespace touchline::ingest
