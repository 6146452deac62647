#include "transcoder/hls_fetcher.h"

extern "C" {
#include <libavutil/aes.h>
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "media/box_writer.h"
#include "media/fmp4.h"
#include "media/scte35.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t max_fetched_ahead = 2;
constexpr auto max_wait = std::chrono::milliseconds(50);
constexpr std::int64_t retry_after_us = 250'000;
constexpr std::size_t aes_block_bytes = 16;
/// Asking again would bring the same answer.
constexpr std::array refusals{AVERROR_HTTP_BAD_REQUEST, AVERROR_HTTP_UNAUTHORIZED, AVERROR_HTTP_FORBIDDEN,
                              AVERROR_HTTP_NOT_FOUND,   AVERROR(ENOENT),           AVERROR(EINVAL)};

/// AES-128 in CBC mode, with PKCS #7's padding.
void decrypt(std::string& bytes, const std::string& key, std::string iv) {
  const std::unique_ptr<AVAES, decltype(&av_free)> cipher(av_aes_alloc(), av_free);
  av_aes_init(cipher.get(), reinterpret_cast<const std::uint8_t*>(key.data()), 8 * aes_block_bytes, 1);
  auto* blocks = reinterpret_cast<std::uint8_t*>(bytes.data());
  av_aes_crypt(cipher.get(), blocks, blocks, static_cast<int>(bytes.size() / aes_block_bytes),
               reinterpret_cast<std::uint8_t*>(iv.data()), 1);
  const std::size_t padding = bytes.empty() ? 0 : blocks[bytes.size() - 1];
  bytes.resize(bytes.size() - std::min({padding, aes_block_bytes, bytes.size()}));
}

void add_own_splices(fetched_segment& segment, omissions& left_out) {
  const std::string boxes = media::cue_boxes_of(segment.bytes);
  const auto init = boxes.empty() ? std::nullopt : media::read_init(segment.init);
  if (const auto timing = init ? media::read_segment(segment.bytes, *init) : std::nullopt; init && timing) {
    std::set<std::string> phrases;
    std::ranges::move(
        media::read_cue_boxes(boxes, media::to_millis(timing->presentation_time, init->timescale), phrases),
        std::back_inserter(segment.splices));
    left_out.add_all(phrases);
  }
}

}  // namespace

hls_fetcher::hls_fetcher(playlist_address address, const fetched_file& first, file_client client,
                         const read_settings& settings, omissions& left_out)
    : address_(std::move(address)),
      client_(std::move(client)),
      settings_(settings),
      left_out_(left_out),
      follower_(settings.live_start_index, std::bind_front(&hls_fetcher::sample, this)),
      asked_us_(first.asked_us) {
  accept(first);
  is_recording_ = has_ended_;
  skip_to_start();
  thread_ = std::jthread([this](std::stop_token stop) {
    stop_ = std::move(stop);
    run();
  });
}

void hls_fetcher::skip_to_start() {
  if (settings_.skip_us != 0 && !is_recording_) {
    throw std::runtime_error(fmt::format("{} is live, so `ss` cannot seek in it", settings_.input.shown()));
  }
  for (skip_us_ = settings_.skip_us;
       due_.size() > 1 && skip_us_ > 0 && skip_us_ >= due_.front().listed.duration_us; due_.pop_front()) {
    skip_us_ -= due_.front().listed.duration_us;
  }
}

void hls_fetcher::run() {
  try {
    const std::deque<due_segment> all = due_;
    follow();
    for (std::int64_t loops = settings_.loops;
         loops != 0 && is_recording_ && !all.empty() && !lacks_its_end_ && !stop_.stop_requested(); --loops) {
      due_ = all;
      follows_ = false;
      follow();
    }
  } catch (const std::runtime_error& error) {
    refusal_ = error.what();
  }
  const std::scoped_lock lock(mutex_);
  is_done_ = true;
  changed_.notify_all();
}

void hls_fetcher::follow() {
  while (!stop_.stop_requested() && (!has_ended_ || !due_.empty())) {
    const std::int64_t until_poll_us = asked_us_ + follower_.poll_period_us() - av_gettime_relative();
    if ((note_pace() || until_poll_us <= 0) && !has_ended_) {
      poll();
    }
    if (due_.empty()) {
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop_, std::chrono::microseconds(until_poll_us),
                        [this] { return pace_ != pace::usual; });
    } else if (!fetch_next()) {
      return;
    }
  }
}

void hls_fetcher::hurry() {
  const std::scoped_lock lock(mutex_);
  pace_ = pace::hurried;
  changed_.notify_all();
}

bool hls_fetcher::is_catching_up() const {
  const std::scoped_lock lock(mutex_);
  return pace_ != pace::usual && !is_done_;
}

bool hls_fetcher::note_pace() {
  const std::scoped_lock lock(mutex_);
  if (pace_ == pace::hurried) {
    pace_ = pace::catching_up;
    return true;
  }
  if (due_.empty()) {
    pace_ = pace::usual;
    changed_.notify_all();
  }
  return false;
}

void hls_fetcher::poll() {
  const bool was_answered = answered_us_ == asked_us_;
  const fetched_file file = client_.get(address_.url, {}, stop_);
  asked_us_ = file.asked_us;
  if (file.error == 0) {
    accept(file);
    return;
  }
  if (was_answered && !stop_.stop_requested()) {
    log::warn("the input's playlist cannot be read, and is asked for again",
              {{"cause", av::describe(file.error)}});
  }
  if (address_.find) {
    ask_the_master();
  }
}

void hls_fetcher::ask_the_master() {
  const fetched_file master = client_.get(settings_.location, {}, stop_);
  const std::optional<chosen_variant> variant =
      master.error == 0 ? choose_variant(master.bytes) : std::nullopt;
  if (const std::string uri = variant ? address_.find(*variant) : ""; !uri.empty()) {
    address_.url = resolve_uri(master.url, uri);
  }
}

void hls_fetcher::accept(const fetched_file& file) {
  const media_playlist playlist = read_media_playlist(file.bytes);
  left_out_.add_all(playlist.left_out);
  std::ranges::move(follower_.update(playlist, file.asked_us), std::back_inserter(due_));
  has_ended_ = playlist.ended;
  base_url_ = file.url;
  answered_us_ = file.asked_us;
}

/// One attempt. False if the server is given up.
bool hls_fetcher::fetch_next() {
  due_segment& due = due_.front();
  follower_.rename(due);
  // A packager that has restarted may write another init or key under the same name.
  if (due.listed.discontinuity || due.offered_us - last_offered_us_ > 2 * due.listed.duration_us) {
    init_ = key_ = {};
  }
  fetched_segment segment{
      .duration_us = due.listed.duration_us, .offered_us = due.offered_us, .skip_us = skip_us_};
  const std::int64_t began_us = av_gettime_relative();
  const int error = due.listed.gap ? 0 : download(due.listed, segment);
  lacks_its_end_ = error < 0;
  if (error < 0 && !failed_at_us_ && !stop_.stop_requested()) {
    failed_at_us_ = began_us;
    log::warn("a segment of the input cannot be read", {{"cause", av::describe(error)}});
  }
  if (error < 0 && !is_lost(due, error)) {
    if (!has_ended_ || av_gettime_relative() - failed_at_us_.value_or(began_us) < settings_.max_silence_us) {
      pause(retry_after_us);
      return true;
    }
    if (segment.bytes.empty()) {
      return false;
    }
  }
  segment.follows = follows_ && !due.listed.discontinuity && segment.init == given_init_;
  follows_ = error == 0 && !segment.bytes.empty();
  if (follows_ && !has_ended_) {
    follower_.note_fetched(due, util::stable_hash(segment.bytes));
  }
  given_init_ = segment.init;
  last_offered_us_ = due.offered_us;
  skip_us_ = 0;
  failed_at_us_.reset();
  splices_.insert(splices_.end(), due.listed.splices.begin(), due.listed.splices.end());
  due_.pop_front();
  if (!segment.bytes.empty()) {
    segment.splices = std::exchange(splices_, {});
    add_own_splices(segment, left_out_);
    give(std::move(segment));
  } else {
    for (media::splice& each : splices_) {
      each.set_time_ms(each.time_ms() - (segment.duration_us / 1000));
    }
  }
  return true;
}

/// The server is up, and is not going to give it. A live one may list a segment a little before it has it.
bool hls_fetcher::is_lost(const due_segment& due, int error) const {
  return has_ended_ ? std::ranges::count(refusals, error) > 0
                    : due_.size() > 1 && answered_us_ > failed_at_us_ &&
                          answered_us_ > due.offered_us + (2 * due.listed.duration_us);
}

/// Gives an error of FFmpeg's, or 0. MPEG-TS that breaks off is of use as far as it goes, and fMP4 is not.
int hls_fetcher::download(const listed_segment& listed, fetched_segment& segment) {
  if (listed.init) {
    if (const int error = refresh(init_, *listed.init, listed.number); error < 0) {
      return error;
    }
    segment.init = init_.bytes;
  }
  fetched_file file = get(listed.media, listed.number);
  if (file.error == 0 || !listed.init) {
    segment.bytes = std::move(file.bytes);
  }
  return file.error;
}

std::optional<std::uint64_t> hls_fetcher::sample(const listed_segment& listed) {
  const fetched_file file = get(listed.media, listed.number);
  return file.error == 0 ? std::optional(util::stable_hash(file.bytes)) : std::nullopt;
}

fetched_file hls_fetcher::get(const hls_resource& resource, std::int64_t number) {
  if (resource.key) {
    if (const int error = refresh(key_, {.uri = resource.key->uri}, number); error < 0) {
      return {.error = error};
    }
    if (key_.bytes.size() < aes_block_bytes) {
      key_ = {};
      return {.error = AVERROR(ENOKEY)};
    }
  }
  fetched_file file = client_.get(resolve_uri(base_url_, resource.uri), resource.range, stop_);
  if (resource.key) {
    std::string iv = resource.key->iv;
    if (iv.empty()) {
      iv.resize(aes_block_bytes - sizeof number);
      media::append_number(iv, number, sizeof number);
    }
    decrypt(file.bytes, key_.bytes, iv);
  }
  return file;
}

int hls_fetcher::refresh(kept_file& kept, const hls_resource& resource, std::int64_t number) {
  if (kept.uri == resource.uri && kept.range == resource.range) {
    return 0;
  }
  fetched_file file = get(resource, number);
  if (file.error == 0) {
    kept = {resource.uri, resource.range, std::move(file.bytes)};
  }
  return file.error;
}

void hls_fetcher::give(fetched_segment segment) {
  std::unique_lock lock(mutex_);
  fetched_.push_back(std::move(segment));
  changed_.notify_all();
  changed_.wait(lock, stop_, [this] { return fetched_.size() < max_fetched_ahead; });
}

void hls_fetcher::pause(std::int64_t time_us) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop_, std::chrono::microseconds(time_us), [] { return false; });
}

std::optional<fetched_segment> hls_fetcher::take() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, max_wait,
                    [this, was = pace_] { return !fetched_.empty() || is_done_ || pace_ != was; });
  if (fetched_.empty()) {
    return std::nullopt;
  }
  fetched_segment taken = std::move(fetched_.front());
  fetched_.pop_front();
  changed_.notify_all();
  return taken;
}

bool hls_fetcher::has_more() const {
  const std::scoped_lock lock(mutex_);
  return !fetched_.empty();
}

bool hls_fetcher::is_over() const {
  const std::scoped_lock lock(mutex_);
  return is_done_ && fetched_.empty();
}

}  // namespace touchline::ingest
