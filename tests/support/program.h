// Runs the touchline program as a user would.
#pragma once

#include "build_paths.h"
#include "ctl/child_process.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::testing {

inline std::vector<std::string> program_with(std::vector<std::string> words) {
  words.insert(words.begin(), TOUCHLINE_PROGRAM);
  return words;
}

struct outcome {
  int status = 0;
  std::string output;  // standard output and error together
};

inline outcome run_program(std::vector<std::string> words) {
  const scratch_folder folder;
  const int status = ctl::child_process({program_with(std::move(words)), folder.path() / "output"}).wait();
  return {status, util::read_file(folder.path() / "output")};
}

}  // namespace touchline::testing
