// Each subcommand lives in its own file and adds itself to the program through a `command` object.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

namespace touchline::cli {

/// Runs the parsed command and returns its exit status. An exception is printed and gives status 2.
using action = std::function<int()>;

struct command {
  /// `declare` adds the options and examples.
  command(const char* word, const char* one_line, action (*declare_options)(CLI::App&)) noexcept
      : name(word), summary(one_line), declare(declare_options) {
    all().push_back(this);
  }

  static std::vector<const command*>& all() {
    static std::vector<const command*> commands;
    return commands;
  }

  const char* name;
  const char* summary;
  action (*declare)(CLI::App&);
};

}  // namespace touchline::cli
