// `touchline encoder`: gets an id for an encoder such as ffmpeg, and prints the URL that it uploads to.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "main/command.h"
#include "main/destination.h"
#include "main/tool_summaries.h"
#include "util/bytes.h"

namespace touchline::cli {
namespace {

constexpr const char* encoder_examples = R"(Examples:
  touchline encoder --cluster run --match derby --name backup
  touchline encoder --origin https://proxy.example --match derby --with-token

Each call gives another URL. Give it to one encoder, with the name of a file after it: URL/live.mpd.)";

struct encoder_options {
  destination to;
  std::string name = "encoder";
  bool with_token = false;
};

int run(const encoder_options& options) {
  const destination to = options.to.resolved();
  std::string url = to.origins.front() + to.new_encoder(options.name);
  if (options.with_token) {
    url.insert(url.find("//") + 2, fmt::format("publisher:{}@", util::percent_encoded(to.publisher().token)));
  }
  fmt::print("{}\n", url);
  return 0;
}

action declare_encoder(CLI::App& app) {
  auto options = std::make_shared<encoder_options>();
  options->to.declare(app);
  app.add_option("--name", options->name, "What the logs call the encoder")->capture_default_str();
  app.add_flag("--with-token", options->with_token,
               "Put the publisher's token in the URL, for an encoder that can send no header");
  app.footer(encoder_examples);
  return [options] { return run(*options); };
}

const command encoder_command("encoder", encoder_summary, declare_encoder);

}  // namespace
}  // namespace touchline::cli
