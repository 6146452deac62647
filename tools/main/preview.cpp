// `touchline preview`: one frame as a viewer would get it, drawn by the code that edges use.
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

#include "ctl/child_process.h"
#include "main/command.h"
#include "main/destination.h"
#include "main/tool_summaries.h"
#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/looks.h"
#include "overlay/input/sponsors.h"
#include "pixels/base_encoding.h"
#include "pixels/trial_drawing.h"
#include "publishing/match_generator.h"
#include "publishing/sample_moment.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

using util::json;

constexpr const char* preview_examples = R"(Examples:
  touchline preview --cluster run --match cup --show goal --out frame.png     a match as it is set up now
  touchline preview --catalogue cup.json --theme theme.json --picture still.jpg --height 360

A file that is named takes the place of what the match has, and nothing is changed. It needs ffmpeg.)";

struct preview_options {
  destination from;
  std::string catalogue_file;
  std::string theme_file;
  std::string players_file;
  std::map<std::string, std::string> crest_files{{"home", ""}, {"away", ""}};
  std::map<std::string, std::string> choice{{"language", ""}, {"stats", ""}, {"sponsor", ""}};
  std::string moment = "play";
  std::string picture;
  std::string layout = "fit";
  std::uint32_t height = 1080;
  std::string out = "preview.png";
};

void require_none(const std::string& error, std::string_view what) {
  if (!error.empty()) {
    throw std::runtime_error(fmt::format("{}: {}", what, error));
  }
}

/// Gathers a match from files, or else from the origins.
class match_reader {
 public:
  explicit match_reader(const preview_options& options) : options_(options) {
    if (options.catalogue_file.empty() && (!options.from.cluster.empty() || !options.from.origins.empty())) {
      destination given = options.from;
      given.publisher_token = given.operator_token;
      origins_ = given.resolved();
      origins_->publisher = [usual = origins_->publisher, token = origins_->operator_token] {
        publishing::credentials found = usual();
        found.token = token;
        return found;
      };
    }
    const overlay::parsed_catalogue parsed = overlay::parse_catalogue(
        read(options.catalogue_file, "")
            .value_or(overlay::catalogue_json(publishing::generate_catalogue({.pixels = true}))));
    require_none(parsed.error, "the catalogue");
    *match_.mutable_choices() = parsed.choices;
    *match_.mutable_choices()->mutable_looks() = read_looks();
  }

  pixels::image draw(const pixels::layout& places) {
    const combination choice = choose();
    read_sponsor(choice.sponsor);
    const overlay::descriptors texts(match_, publishing::sample_seal(match_.choices(), options_.moment));
    return pixels::draw_all_bands(places, json::parse(texts.of(choice)),
                                  pixels::style_in(texts.book(choice.language)), images_);
  }

 private:
  [[nodiscard]] std::optional<std::string> read(const std::string& file, const std::string& path) const {
    if (!file.empty()) {
      return util::read_file(file);
    }
    return origins_ ? std::optional(origins_->call("GET", path)) : std::nullopt;
  }

  /// Returns its hash. `path` is as in a descriptor.
  std::string read_image(const std::string& file, const std::string& path) {
    if (file.empty() && path.empty()) {
      return {};
    }
    const std::size_t match_end = path.find('/', std::string_view("/v1/matches/").size());
    std::string bytes = read(file, path.substr(std::min(match_end, path.size()))).value_or("");
    require_none(pixels::check_crest(bytes), file.empty() ? path : file);
    std::string hash = util::sha256(bytes);
    images_[util::to_hex(hash)] = share(std::move(bytes));
    return hash;
  }

  model::looks read_looks() {
    model::looks looks = overlay::looks_of(match_.choices());
    if (const auto theme = read(options_.theme_file, "/theme")) {
      require_none(overlay::put_theme(looks, match_.choices(), *theme), "the theme");
    }
    if (const auto players = read(options_.players_file, "/players")) {
      require_none(overlay::put_players(looks, *players), "the players");
    }
    require_none(pixels::check_theme(looks), "the theme");
    require_none(pixels::check_players(looks), "the players");
    const json teams = json::parse(read("", "/teams").value_or("{}"));
    for (const auto& [side, file] : options_.crest_files) {
      (side == "home" ? looks.mutable_home() : looks.mutable_away())
          ->set_crest_hash(read_image(file, teams.value(side, json::object()).value("crest", "")));
    }
    return looks;
  }

  [[nodiscard]] combination choose() const {
    const model::catalogue& choices = match_.choices();
    json wanted{{"language", choices.languages(0)},
                {"stats", choices.stats(choices.stats(0) == "none" ? choices.stats_size() - 1 : 0)},
                {"sponsor", choices.sponsors().empty() ? json() : json(choices.sponsors(0))}};
    for (const auto& [key, value] : options_.choice) {
      wanted[key] = value.empty() ? wanted[key] : json(value);
    }
    const overlay::parsed_choice parsed = overlay::parse_choice(choices, util::dump(wanted));
    require_none(parsed.error, "the choice");
    return parsed.choice;
  }

  void read_sponsor(int index) {
    if (!origins_ || index >= match_.choices().sponsors_size()) {
      return;
    }
    const std::string name = match_.choices().sponsors(index);
    json details = json::parse(origins_->call("GET", "/sponsors")).at("sponsors").value(name, json::object());
    const std::string hash = read_image("", details.value("logo", ""));
    details.erase("logo");
    require_none(overlay::put_sponsor(*match_.mutable_choices(), name, util::dump(details)).error, name);
    overlay::set_logo(*match_.mutable_choices(), name, hash);
  }

  const preview_options& options_;
  std::optional<destination> origins_;
  model::match_info match_;
  pixels::image_files images_;
};

/// It takes the bands on its standard input.
std::vector<std::string> ffmpeg_command(const preview_options& options, const pixels::layout& places) {
  using media::h264::macroblock_pixels;
  const auto play = options.layout == "fit" ? pixels::framing::fit : pixels::framing::fill;
  const std::uint32_t lines = places.band_rows * macroblock_pixels;
  std::vector<std::string> words{"ffmpeg", "-v", "error", "-y"};
  if (options.picture.empty()) {
    words.insert(words.end(),
                 {"-f", "lavfi", "-i", "color=0x2f7d3a:s=1280x720,drawgrid=w=160:h=0:t=1:c=white@0.2"});
  } else {
    words.insert(words.end(), {"-i", "file:" + options.picture});
  }
  words.insert(
      words.end(),
      {"-f", "rawvideo", "-pix_fmt", "bgr0", "-s",
       fmt::format("{}x{}", places.columns * macroblock_pixels, lines), "-i", "pipe:", "-filter_complex",
       fmt::format("[0:v]{},scale=in_color_matrix=bt709:in_range=tv,format=rgb24,pad=iw:ih+{},setpts=0[play];"
                   "[1:v]crop={}:{}:0:0,format=rgb24[bands];[play][bands]vstack",
                   pixels::base_encoding_for(options.height, play).filter,
                   pixels::strip_rows * macroblock_pixels, places.width, lines - places.crop_bottom),
       "-frames:v", "1", "-update", "1", "file:" + options.out});
  return words;
}

int run(const preview_options& options) {
  const pixels::layout places(pixels::width_for_height(options.height));
  const pixels::image bands = match_reader(options).draw(places);
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
  if (!file ||
      std::fwrite(bands.pixels.data(), sizeof(std::uint32_t), bands.pixels.size(), file.get()) !=
          bands.pixels.size() ||
      std::fseek(file.get(), 0, SEEK_SET) != 0) {
    throw std::system_error(errno, std::generic_category(), "a temporary file cannot be written");
  }
  ctl::child_process ffmpeg({.argv = ffmpeg_command(options, places),
                             .descriptors = {fileno(file.get()), STDOUT_FILENO, STDERR_FILENO}});
  if (ffmpeg.wait() != 0) {
    throw std::runtime_error("ffmpeg could not make " + options.out);
  }
  fmt::print("{}\n", options.out);
  return 0;
}

action declare_preview(CLI::App& app) {
  auto options = std::make_shared<preview_options>();
  options->from.declare(app);
  app.add_option("--operator-token", options->from.operator_token, "With --origin")
      ->envname("TOUCHLINE_OPERATOR_TOKEN");
  const auto add_file = [&app](const std::string& name, std::string& path, const std::string& help) {
    app.add_option(name, path, help)->check(CLI::ExistingFile);
  };
  add_file("--catalogue", options->catalogue_file, "A JSON catalogue, in place of a cluster's match");
  add_file("--theme", options->theme_file, "A body for PUT /theme");
  add_file("--players", options->players_file, "A body for PUT /players");
  for (auto& [side, file] : options->crest_files) {
    add_file("--" + side + "-crest", file, "An image");
  }
  add_file("--picture", options->picture, "An image or a video, for the play");
  for (auto& [key, value] : options->choice) {
    app.add_option("--" + key, value, "The viewer's choice");
  }
  app.add_option("--show", options->moment, "What is happening")
      ->capture_default_str()
      ->check(CLI::IsMember(publishing::sample_moments()));
  app.add_option("--layout", options->layout, "As for `touchline ingest`")
      ->capture_default_str()
      ->check(CLI::IsMember({"fill", "fit"}));
  app.add_option("--height", options->height, "Of the rendition")
      ->capture_default_str()
      ->check(CLI::Range(180, 2160));
  app.add_option("--out", options->out, "The image to write")->capture_default_str();
  app.footer(preview_examples);
  return [options] { return run(*options); };
}

const command preview_command("preview", preview_summary, declare_preview);

}  // namespace
}  // namespace touchline::cli
