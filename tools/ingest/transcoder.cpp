#include "ingest/transcoder.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "util/modules.h"

namespace touchline::ingest {

transcoder::transcoder(io::loop& owner, const transcoding_job& job, transcoder_observer observer)
    : observer_(std::move(observer)) {
  channel reports;
  process_ = std::make_unique<ctl::child_process>(
      ctl::child_options{.argv = {"touchline-transcoder", to_argument(job)},
                         .descriptors = {STDIN_FILENO, reports.writing.get(), STDERR_FILENO},
                         .program = util::release_file("transcoder")});
  output_ = std::make_unique<descriptor_reader>(owner, std::move(reports.reading),
                                                [this](std::string_view bytes) { on_output(bytes); });
}

void transcoder::stop() {
  process_->signal(SIGTERM);
}

void transcoder::set_standing_by(bool standing_by) {
  process_->signal(standing_by ? SIGUSR1 : SIGUSR2);
}

void transcoder::on_output(std::string_view bytes) {
  unread_ += bytes;
  std::string_view rest = unread_;
  while (auto report = take_report(rest)) {
    failure_ = report->failure;
    if (failure_.empty()) {
      observer_.file(std::move(report->file));
    }
  }
  unread_.erase(0, unread_.size() - rest.size());
  if (bytes.empty()) {
    const int status = process_->wait();
    const bool stopped = status == 0 || status == 128 + SIGTERM;  // the last if it had only just started
    observer_.finished(
        stopped || !failure_.empty() ? failure_ : fmt::format("the transcoder died, with status {}", status));
  }
}

}  // namespace touchline::ingest
