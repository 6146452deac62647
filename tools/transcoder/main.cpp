// `touchline-transcoder`, which `touchline ingest` runs: see ingest/transcoding.h. SIGTERM closes the input.
// SIGUSR1 says that another encoder is live, and SIGUSR2 that this one is.
#include <fmt/core.h>
#include <sys/prctl.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <iostream>

#include "transcoder/pipeline.h"

namespace touchline::ingest {
namespace {

std::atomic<bool> stopping = false;
std::atomic<bool> standing_by = false;

void send(transcoding_report report) {
  std::cout << serialize(std::move(report)) << std::flush;
}

/// The process ends here, with the reader's thread perhaps still using the pipeline.
[[noreturn]] void transcode(const transcoding_job& job) {
  av::log_errors(job.input.url);
  pipeline work(
      job, [] { return stopping.load(); }, [] { return standing_by.load(); },
      [](hls_file file) { send({.file = std::move(file)}); });
  try {
    work.run();
    std::quick_exit(0);
  } catch (const std::runtime_error& error) {
    send({.failure = error.what()});
    std::quick_exit(2);
  }
}

}  // namespace
}  // namespace touchline::ingest

int main(int argc, char** argv) {
  prctl(PR_SET_NAME, argv[0]);  // it was started by a descriptor, whose number would be its name
  try {
    const auto note_role = [](int signal) { touchline::ingest::standing_by = signal == SIGUSR1; };
    if (std::signal(SIGTERM, [](int) { touchline::ingest::stopping = true; }) == SIG_ERR ||
        std::signal(SIGUSR1, note_role) == SIG_ERR || std::signal(SIGUSR2, note_role) == SIG_ERR) {
      throw std::runtime_error("the process could not be set up");
    }
    touchline::ingest::transcode(touchline::ingest::from_argument(argc == 2 ? argv[1] : ""));
  } catch (const std::exception& error) {
    fmt::print(stderr, "touchline-transcoder: {}\n", error.what());
    return 2;
  }
}
