#include <sodium.h>

#include <csignal>
#include <cstdio>
#include <iostream>

#include "io/openssl_memory.h"
#include "main/command.h"
#include "model/tunables.h"
#include "util/log.h"
#include "util/modules.h"

namespace {

int run(int argc, char** argv) {
  using touchline::cli::command;
  CLI::App app("Touchline Edge: each viewer's own live match stream, assembled close to them.", "touchline");
  app.set_version_flag("--version", TOUCHLINE_VERSION);
  app.require_subcommand(1);
  std::vector<std::pair<CLI::App*, touchline::cli::action>> actions;
  for (const command* each : command::all()) {
    CLI::App* sub = app.add_subcommand(each->name, each->summary);
    actions.emplace_back(sub, each->declare(*sub));
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  for (const auto& [sub, action] : actions) {
    if (sub->parsed()) {
      return action();
    }
  }
  return 2;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    if (!touchline::io::wipe_what_openssl_frees()) {
      touchline::log::warn("a library has used OpenSSL already, so it will not wipe what it frees");
    }
    if (sodium_init() < 0 || std::signal(SIGPIPE, SIG_IGN) == SIG_ERR) {
      throw std::runtime_error("the process could not be set up");
    }
    touchline::util::hold_release_files();
    if (const char* assignments = secure_getenv("TOUCHLINE_TUNABLES")) {
      touchline::util::set_tunables(assignments);
    }
    const int status = run(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw std::runtime_error("the output is not complete: its disk is full, or its reader has gone");
    }
    return status;
  } catch (const std::exception& error) {
    std::cerr << "touchline: " << error.what() << '\n';  // which does not throw if the disk is full
    return 2;
  }
}
