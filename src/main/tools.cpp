// The commands that live in `touchline-tools`. Each replaces this process with that program, as git does.
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "ctl/child_process.h"
#include "main/command.h"
#include "main/tool_summaries.h"

namespace touchline::cli {
namespace {

action declare_tools(CLI::App& app) {
  app.prefix_command();
  app.set_help_flag();
  return [&app]() -> int {
    std::vector<std::string> words = app.remaining();
    words.insert(words.begin(), {ctl::tools_program(), app.get_name()});
    std::vector<char*> argv;
    argv.reserve(words.size() + 1);
    for (std::string& word : words) {
      argv.push_back(word.data());
    }
    argv.push_back(nullptr);
    execv(argv[0], argv.data());
    throw std::system_error(errno, std::generic_category(), words[1] + " needs the program " + words[0]);
  };
}

const command up("up", up_summary, declare_tools);
const command feed("feed", feed_summary, declare_tools);
const command ingest("ingest", ingest_summary, declare_tools);
const command encoder("encoder", encoder_summary, declare_tools);
const command preview("preview", preview_summary, declare_tools);
const command statsbomb("statsbomb", statsbomb_summary, declare_tools);
const command watch("watch", watch_summary, declare_tools);
const command trace("trace", trace_summary, declare_tools);
const command report("report", report_summary, declare_tools);
const command plan("plan", plan_summary, declare_tools);
const command rehearse("rehearse", rehearse_summary, declare_tools);
const command rehearse_worker("rehearse-worker", rehearse_worker_summary, declare_tools);

}  // namespace
}  // namespace touchline::cli
