#include "transcoder/dialler.h"

extern "C" {
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "transcoder/dash_check.h"
#include "transcoder/demuxer.h"
#include "transcoder/hls_source.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr auto watch_period = std::chrono::milliseconds(50);
constexpr std::int64_t dial_period_us = 1'000'000;
/// A source that calls again has given up its connection, so a listener need not wait as long as a caller.
constexpr std::int64_t listen_again_after_us = 2'000'000;

bool is_done(const std::future<void>& work, std::chrono::milliseconds patience = {}) {
  return work.wait_for(patience) == std::future_status::ready;
}

std::unique_ptr<packet_source> open_source(connection& line, const read_settings& settings,
                                           const wanted_commentaries& wanted, omissions& left_out) {
  line.open();
  if (line.is("hls")) {
    return std::make_unique<hls_source>(line, settings, wanted, left_out);
  }
  av::input opened = line.demux();
  if (line.is("dash")) {
    check_dash(*opened, settings, left_out);
  }
  return std::make_unique<demuxer>(std::move(opened), settings, track_choice{.commentaries = wanted},
                                   left_out, line.cue_boxes());
}

}  // namespace

dialler::dialler(const input_options& input, std::size_t commentaries, omissions& left_out,
                 dialler_observer observer)
    : settings_(read_settings::of(input)),
      left_out_(left_out),
      observer_(std::move(observer)),
      remaining_us_(settings_.length_us) {
  if (commentaries != 0) {
    wanted_.emplace(commentaries);
  }
}

void dialler::run() {
  for (call_ = dial();;) {
    if (!is_done(call_->work, watch_period)) {
      watch_silence();
    } else if (!call_->is_on_air && has_answered(*call_)) {
      put_on_air();
    } else if (call_->is_on_air && has_ended()) {
      return;
    } else {
      redial();
    }
  }
}

std::unique_ptr<dialler::call> dialler::dial() {
  ++calls_;
  dialled_us_ = av_gettime_relative();
  auto made = std::make_unique<call>(settings_);
  made->work = std::async(std::launch::async, [this, &attempt = *made, wanted = wanted_] {
    attempt.source = open_source(attempt.line, settings_, wanted, left_out_);
  });
  return made;
}

/// A first call that fails is most likely the operator's mistake. A caller that goes away again is not.
bool dialler::has_answered(call& attempt) {
  try {
    attempt.work.get();
    return true;
  } catch (const std::runtime_error& error) {
    const bool caller_has_gone = settings_.input.listen && attempt.line.is_closed();
    if (calls_ == 1 && !caller_has_gone) {
      throw;
    }
    if (std::exchange(last_failure_, error.what()) != error.what()) {
      log::warn("the input cannot be read, and is tried again", {{"cause", last_failure_}});
    }
    return false;
  }
}

void dialler::put_on_air() {
  spare_.reset();
  last_failure_.clear();
  if (std::exchange(was_on_air_, true)) {
    log::info("the input is back");
  } else {
    wanted_ = commentaries_after(wanted_, call_->source->contents().sounds);
    observer_.answered(call_->source->contents());
  }
  call_->is_on_air = true;
  call_->work = std::async(std::launch::async, &dialler::play, this, std::ref(*call_));
}

void dialler::play(call& on_air) {
  for (std::optional<source_packet> packet;
       remaining_us_.value_or(1) > 0 && (packet = on_air.source->read());) {
    on_air.line.count_packet();
    if (remaining_us_ && packet->track == picture_track && (packet->data->flags & AV_PKT_FLAG_DISCARD) == 0) {
      *remaining_us_ -= packet->data->duration;
    }
    if (!observer_.packet(std::move(*packet))) {
      remaining_us_ = 0;
    }
  }
}

bool dialler::may_redial() const {
  return settings_.input.is_always_live() || (call_->is_on_air && call_->line.is("sdp")) ||
         (!settings_.input.scheme().empty() && !call_->line.is_file() &&
          (!was_on_air_ || observer_.is_live()));
}

void dialler::watch_silence() {
  // FFmpeg drops the packets of an RTP sender that has started again with lower numbers, and holds the port.
  const bool holds_rtp_port = call_->is_on_air && call_->line.is("rtp,sdp");
  if (call_->line.silent_us() <
      (settings_.input.listen || holds_rtp_port ? listen_again_after_us : settings_.max_silence_us)) {
    spare_.reset();
    return;
  }
  if (!may_redial() || holds_rtp_port) {
    call_->line.hang_up();
  } else if (!spare_) {
    spare_ = av_gettime_relative() - dialled_us_ >= dial_period_us ? dial() : nullptr;
  } else if (is_done(spare_->work)) {
    if (std::unique_ptr<call> spare = std::move(spare_); has_answered(*spare)) {
      call_ = std::move(spare);
      put_on_air();
    }
  } else if (spare_->line.silent_us() >= settings_.max_silence_us) {
    spare_.reset();
  }
}

bool dialler::has_ended() {
  call_->work.get();
  if (remaining_us_.value_or(1) <= 0) {
    return true;
  }
  const bool broke = call_->line.broke(call_->source->cause());
  if (call_->source->lacks_its_end() || (broke && !call_->line.is_file() && !may_redial())) {
    throw std::runtime_error(fmt::format("{} could not be read to its end", settings_.input.shown()));
  }
  if (broke && may_redial()) {
    log::warn("the input's connection is lost, and is made again",
              {{"cause", av::describe(call_->source->cause())}});
    return false;
  }
  const bool has_hung_up = !call_->line.is("hls") && !call_->line.is_file() && observer_.is_live();
  if (has_hung_up && settings_.input.needs_marked_end) {
    const char* advice = "The match stays open. If it is over, run `touchline end`, or use --end-on-hang-up";
    if (!settings_.input.is_always_live()) {  // a slow recording would be aired again
      throw std::runtime_error(
          fmt::format("the live input has closed, as if it had been killed. {}", advice));
    }
    log::warn("the source has hung up, and is dialled again", {{"advice", advice}});
    return false;
  }
  log::info("the input has ended");
  return true;
}

void dialler::redial() {
  call_ = std::move(spare_);
  if (!call_) {
    std::this_thread::sleep_for(
        std::chrono::microseconds(dialled_us_ + dial_period_us - av_gettime_relative()));
    call_ = dial();
  }
}

}  // namespace touchline::ingest
