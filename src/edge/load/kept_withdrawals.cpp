#include "edge/load/kept_withdrawals.h"

#include <fmt/format.h>

#include <fstream>

#include "util/files.h"
#include "util/log.h"

namespace touchline::edge {

kept_withdrawals::kept_withdrawals(io::loop& loop, std::filesystem::path file, rendition_cap& cap)
    : loop_(loop), file_(std::move(file)) {
  rendition_cap::withdrawals saved;
  std::ifstream lines(file_);
  match_id match = 0;
  segment_number from = 0;
  for (std::size_t rungs = 0; lines >> match >> from >> rungs;) {
    saved[match][from] = rungs;
  }
  cap.resume(std::move(saved), std::bind_front(&kept_withdrawals::save, this));
}

void kept_withdrawals::save(const rendition_cap::withdrawals& all) {
  std::string text;
  for (const auto& [match, changes] : all) {
    for (const auto& [from, rungs] : changes) {
      text += fmt::format("{} {} {}\n", match, from, rungs);
    }
  }
  if (!writer_) {
    writer_.emplace(loop_, 1, "withdrawals");
  }
  writer_->run(
      [file = file_, text = std::move(text)] {
        try {
          util::write_file(file, text);
        } catch (const std::exception& error) {
          log::warn("the withdrawn renditions could not be saved", {{"cause", error.what()}});
        }
      },
      [] {});
}

}  // namespace touchline::edge
