#include "ingest/uploader.h"

#include <fmt/format.h>

#include "model/types.h"
#include "util/log.h"

namespace touchline::ingest {
namespace {

bool is_playlist(const hls_file& file) {
  return file.name.ends_with(".m3u8");
}

}  // namespace

uploader::uploader(util::scheduler& clock, publishing::origin_client& origins, upload_options options,
                   callback done)
    : clock_(clock),
      origins_(origins),
      options_(std::move(options)),
      done_(std::move(done)),
      final_timeout_(clock) {}

void uploader::add(hls_file file) {
  if (origins_.busy() && !sending_.front().file.unfinished &&
      clock_.now_ms() - sending_.front().since_ms > segment_period_ms) {
    tell_role(true);  // a twin may have taken over, and no answer can say so
  }
  if (file.continues) {
    continue_file(file);
    return;
  }
  drop_stale_files();
  if (is_playlist(file) && !playlists_.insert(file.name).second &&
      file.bytes.find("#EXT-X-ENDLIST") == std::string::npos) {
    return;
  }
  queue_.push_back({std::move(file), clock_.now_ms()});
  send_next();
}

/// The rest of a file that has been refused or dropped goes nowhere.
void uploader::continue_file(const hls_file& more) {
  if (!queue_.empty() && queue_.back().file.name == more.name) {
    queue_.back().file.bytes += more.bytes;
    queue_.back().file.unfinished = more.unfinished;
    queue_.back().since_ms = clock_.now_ms();
  } else if (origins_.busy() && sending_.front().file.name == more.name) {
    sending_.front().file.bytes += more.bytes;
    sending_.front().file.unfinished = more.unfinished;
    sending_.front().since_ms = clock_.now_ms();
    origins_.append(more.bytes, !more.unfinished);
  }
}

void uploader::finish() {
  final_timeout_.once(max_backlog_ms, [this] {
    conclude(
        fmt::format("the input ended, and no origin took its last segments: {}", origins_.last_failure()));
  });
  send_next();
}

void uploader::drop_stale_files() {
  const std::size_t dropped = std::erase_if(queue_, [this](const waiting_file& each) {
    return each.file.captured_ms && clock_.now_ms() - each.since_ms > max_backlog_ms;
  });
  if (dropped > 0) {
    log::warn("segments were dropped, as no origin took them in time", {{"files", dropped}});
  }
}

void uploader::send_next() {
  if (!done_ || origins_.busy()) {
    return;
  }
  if (queue_.empty()) {
    if (final_timeout_.pending()) {
      conclude({});
    }
    return;
  }
  const auto last =
      std::ranges::find_if(queue_, [](const waiting_file& each) { return !each.file.with_next; });
  if (last == queue_.end() && !final_timeout_.pending()) {
    return;
  }
  const auto end = last == queue_.end() ? last : std::next(last);
  sending_.assign(std::make_move_iterator(queue_.begin()), std::make_move_iterator(end));
  queue_.erase(queue_.begin(), end);
  std::vector<publishing::origin_request> requests;
  requests.reserve(sending_.size());
  for (const waiting_file& each : sending_) {
    requests.push_back(request_for(each));
  }
  origins_.send_together(std::move(requests), std::bind_front(&uploader::on_answers, this));
}

publishing::origin_request uploader::request_for(const waiting_file& waiting) {
  const hls_file& file = waiting.file;
  std::string headers = "Touchline-In-Order: 1\r\n" + options_.headers + file.headers;
  if (file.captured_ms) {
    headers += fmt::format("Touchline-Captured: {}\r\n", *file.captured_ms);
  }
  const auto is_called = [](std::string name) {
    return [name = std::move(name)](const waiting_file& each) { return each.file.name == name; };
  };
  const std::string init = file.name.substr(0, file.name.find('_')) + "_init.mp4";
  if (file.name == init || is_playlist(file)) {
    std::erase_if(setup_files_, is_called(file.name));
    setup_files_.push_back(waiting);
  } else if (std::ranges::any_of(setup_files_, is_called(init))) {
    headers += fmt::format("Touchline-Init: {}\r\n", init);
  }
  return {.verb = "PUT",
          .target = options_.folder + file.name,
          .headers = std::move(headers),
          .body = file.bytes,
          .expected_refusal = 409,
          .unfinished = file.unfinished,
          .age_ms = file.unfinished ? 0 : clock_.now_ms() - waiting.since_ms};
}

void uploader::on_answers(const std::vector<publishing::origin_client::answer>& answers) {
  std::vector<waiting_file> again;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    if (answers[index].status == 412) {
      again.push_back(std::move(sending_[index]));
      again.back().file.with_next = false;
    } else if (done_) {
      on_answer(sending_[index].file.name, answers[index].status, answers[index].body);
    }
  }
  if (!again.empty()) {
    log::warn("the origins lack this encoder's inits, which are sent again");
    queue_.insert(queue_.begin(), again.begin(), again.end());
    queue_.insert(queue_.begin(), setup_files_.begin(), setup_files_.end());
  }
  send_next();
}

void uploader::on_answer(const std::string& name, int status, const std::string& body) {
  const publishing::problem problem = publishing::read_problem(body);
  if (status == 409 && problem.expected) {  // under hls/, only the end of a match gives that
    log::info("the match has ended");
    conclude(role_ == role::unknown ? problem.detail : "");
  } else if (status != 409 && status / 100 != 2) {
    conclude(fmt::format("the origins refused {} with {}: {}", name, status, problem.detail));
  } else if (segment_index(name) && is_top_rung(name) && problem.parts_kept == 0) {
    const role now = status == 409 ? role::standby : role::live;
    if (std::exchange(role_, now) != now) {
      status == 409 ? log::info("standing by", {{"cause", problem.detail}}) : log::info("publishing");
    }
    tell_role(now == role::standby);
  } else if (status == 409 && role_ == role::live) {
    log::warn("a file was not used", {{"file", name}, {"cause", problem.detail}});
  }
}

void uploader::tell_role(bool may_stand_by) {
  if (std::exchange(may_stand_by_, may_stand_by) != may_stand_by) {
    options_.on_role(may_stand_by);
  }
}

void uploader::conclude(std::string error) {
  final_timeout_.stop();
  if (done_) {
    std::exchange(done_, nullptr)(std::move(error));
  }
}

}  // namespace touchline::ingest
