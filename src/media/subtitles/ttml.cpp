#include "media/subtitles/ttml.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <optional>
#include <span>

#include "media/unsupported.h"
#include "media/xml.h"

namespace touchline::media {
namespace {

constexpr std::size_t max_pieces = 128;
constexpr int max_style_depth = 16;
constexpr std::array style_names{"fontStyle",    "fontWeight", "textDecoration", "color",
                                 "textAlign",    "origin",     "position",       "extent",
                                 "displayAlign", "display",    "visibility",     "ruby"};

struct named_colour {
  std::string_view name;
  std::uint32_t rgb = 0;
};
/// WebVTT has a class for the first name of each. Text is white without one.
constexpr auto colours = std::to_array<named_colour>({{"white", 0xffffff},
                                                      {"lime", 0x00ff00},
                                                      {"cyan", 0x00ffff},
                                                      {"aqua", 0x00ffff},
                                                      {"red", 0xff0000},
                                                      {"yellow", 0xffff00},
                                                      {"magenta", 0xff00ff},
                                                      {"fuchsia", 0xff00ff},
                                                      {"blue", 0x0000ff},
                                                      {"green", 0x00ff00}});

using style = std::map<std::string_view, std::string>;

double number_in(absl::string_view text) {
  double number = 0;
  require(absl::SimpleAtod(text, &number) && number >= 0 && number < 1e19, "a time or a rate is malformed");
  return number;
}

/// The picture's height in each unit of length.
using picture_heights = std::map<std::string, double>;

std::vector<std::string> words_in(const std::string& text) {
  return absl::StrSplit(text, absl::ByAnyChar(" \t\r\n(),"), absl::SkipEmpty());
}

/// The last of some lengths, such as "10% 80%", as a share of the picture's height.
std::optional<double> vertical_share(const std::string& lengths, const picture_heights& heights) {
  const std::vector<std::string> words = words_in(lengths);
  const std::string last = words.empty() ? "" : words.back();
  const std::size_t digits = std::min(last.find_first_not_of("+-0123456789."), last.size());
  const auto whole = heights.find(last.substr(digits));
  double length = 0;
  return whole != heights.end() && whole->second > 0 && absl::SimpleAtod(last.substr(0, digits), &length)
             ? std::optional(length / whole->second)
             : std::nullopt;
}

/// A region has an `origin`, or else a `position` in the room that it leaves (TTML 2, 10.2.34).
double top_of_region(style& look, double height, const picture_heights& heights) {
  const std::vector<std::string> position = words_in(look["position"]);
  const bool from_top = std::ranges::count(position, "top") > 0;
  const bool from_foot = std::ranges::count(position, "bottom") > 0 || position.empty();
  const double offset = vertical_share(look["position"], heights).value_or(from_top || from_foot ? 0 : 0.5);
  return vertical_share(look["origin"], heights)
      .value_or(position.empty() ? 1 : (from_foot ? 1 - offset : offset) * (1 - height));
}

std::string settings_of(style look, const picture_heights& heights) {
  const std::string& anchor = look["displayAlign"];
  const double down = (anchor == "after" ? 1 : 0) + (anchor == "center" ? 0.5 : 0);
  const double height = vertical_share(look["extent"], heights).value_or(0);
  const bool at_top = top_of_region(look, height, heights) + (down * height) < 0.4;
  const std::string& side = look["textAlign"];
  return fmt::format(
      "{} {}", at_top ? "line:0" : "",
      side == "left" || side == "right" || side == "start" || side == "end" ? "align:" + side : "");
}

/// By its name, or as #rrggbb or rgb(), each with or without its opacity. Empty unless WebVTT has it.
std::string_view class_of(const std::string& colour) {
  const std::vector<std::string> words = words_in(absl::AsciiStrToLower(colour));
  std::uint32_t rgb = 0;
  if (words.size() >= 4) {
    for (std::uint32_t level = 0; const std::string& word : std::span(words).subspan(1, 3)) {
      rgb = (rgb << 8) + (absl::SimpleAtoi(word, &level) ? level : 0);
    }
  } else if (words.empty()) {
    return "white";
  } else if (const auto* named = std::ranges::find(colours, words[0], &named_colour::name);
             named != colours.end()) {
    rgb = named->rgb;
  } else if (!absl::SimpleHexAtoi(words[0].substr(1, 6), &rgb)) {
    return {};
  }
  const auto* found = std::ranges::find(colours, rgb, &named_colour::rgb);
  return found != colours.end() ? found->name : std::string_view();
}

std::string marked_up(std::string text, style look, cue_list& list) {
  for (const auto& [name, value, tag] :
       {std::tuple("fontStyle", "italic", 'i'), std::tuple("fontStyle", "oblique", 'i'),
        std::tuple("fontWeight", "bold", 'b'), std::tuple("textDecoration", "underline", 'u')}) {
    text =
        std::ranges::count(words_in(look[name]), value) > 0 ? fmt::format("<{0}>{1}</{0}>", tag, text) : text;
  }
  const std::string_view colour = class_of(look["color"]);
  if (colour.empty()) {
    list.left_out.insert("colours of subtitles, other than teletext's");
  }
  return colour.empty() || colour == "white" ? text : fmt::format("<c.{}>{}</c>", colour, text);
}

void squeeze_spaces(std::string& text) {
  text.erase(std::ranges::unique(text, [](char a, char b) { return a == ' ' && b == ' '; }).begin(),
             text.end());
}

class document_reader {
 public:
  document_reader(xmlNode* root, cue_list& into) : into_(into) {
    const auto rate = [root](const char* name, double otherwise) {
      const std::string text = xml::attribute(root, name);
      return text.empty() ? otherwise : std::max(number_in(text), 1.0);
    };
    frame_rate_ = rate("frameRate", 30);
    if (const std::vector<std::string> ratio =
            absl::StrSplit(xml::attribute(root, "frameRateMultiplier"), ' ');
        ratio.size() == 2) {
      frame_rate_ *= std::max(number_in(ratio[0]), 1.0) / std::max(number_in(ratio[1]), 1.0);
    }
    tick_rate_ = rate("tickRate", xml::attribute(root, "frameRate").empty() ? 1 : frame_rate_);
    const std::string base = xml::attribute(root, "timeBase");
    require(base.empty() || base == "media", "its timeBase is not media");
    xmlNode* head = xml::last_child(root, "head");
    for (const auto& [group, name] : {std::pair("styling", "style"), std::pair("layout", "region")}) {
      for (xmlNode* each : xml::children(xml::last_child(head, group), name)) {
        named_[xml::attribute(each, "id")] = {each};
      }
    }
    named_.erase("");
    const auto rows = [root](const char* name, const char* unit, double otherwise) {
      return vertical_share(xml::attribute(root, name), {{unit, 1}}).value_or(otherwise);
    };
    heights_ = {
        {"%", 100}, {"rh", 100}, {"px", rows("extent", "px", 0)}, {"c", rows("cellResolution", "", 15)}};
  }

  // NOLINTNEXTLINE(misc-no-recursion): libxml2 bounds the depth
  void read(xmlNode* element, time_span parent, style look, time_span within) {
    const time_span when = span_of(element, parent);
    restyle(look, element);
    if (xml::is_named(element, "set") || xml::is_named(element, "animate")) {
      into_.left_out.insert("the animation of subtitles");
    }
    if (look["ruby"].starts_with("text") || look["ruby"] == "delimiter") {
      into_.left_out.insert("ruby text in subtitles");
      return;
    }
    for (const xmlNode* change : xml::children(element, "set")) {
      for (const char* name : {"display", "visibility"}) {
        if (!xml::attribute(change, name).empty()) {
          look.erase(name);  // what is hidden only for a time shows throughout
        }
      }
    }
    if (look["display"] == "none") {
      return;
    }
    if (xml::is_named(element, "image") || !xml::attribute(element, "backgroundImage").empty()) {
      into_.left_out.insert("subtitles that are pictures");
    }
    require(xml::attribute(element, "timeContainer") != "seq", "it has a timeContainer that is seq");
    const bool holds_text =
        (xml::is_named(element, "p") || xml::is_named(element, "span")) && look["visibility"] != "hidden";
    for (xmlNode* child = element->children; child != nullptr; child = child->next) {
      if (holds_text && (child->type == XML_TEXT_NODE || child->type == XML_CDATA_SECTION_NODE)) {
        add_text(xml::content(child, std::string::npos), when, look, xmlNodeGetSpacePreserve(element) == 1);
      } else if (child->type == XML_ELEMENT_NODE && xml::is_named(child, "br")) {
        add_text("\n", when, look, true);
      } else if (child->type == XML_ELEMENT_NODE && !xml::is_named(child, "metadata")) {
        read(child, when, look, within);
      }
    }
    if (xml::is_named(element, "p")) {
      end_paragraph(within, settings_of(look, heights_));
    }
  }

 private:
  struct piece {
    time_span when;
    std::string text;
  };

  /// A style or a region. It is worked out when it is first used, since it may refer to later ones.
  struct definition {
    xmlNode* element = nullptr;
    std::optional<style> look;
  };

  // NOLINTNEXTLINE(misc-no-recursion): the depth is bounded
  void restyle(style& look, xmlNode* element, int depth = 0) {
    require(depth < max_style_depth, "its styles refer to each other in a circle, or too deeply");
    for (const std::string& id :
         words_in(xml::attribute(element, "region") + ' ' + xml::attribute(element, "style"))) {
      if (const auto found = named_.find(id); found != named_.end()) {
        style more = found->second.look.value_or(style());
        if (!found->second.look) {
          restyle(more, found->second.element, depth + 1);
          found->second.look = more;
        }
        more.merge(look);
        look = std::move(more);
      }
    }
    for (xmlNode* nested : xml::children(element, "style")) {
      restyle(look, nested, depth + 1);
    }
    for (const char* name : style_names) {
      if (std::string value = xml::attribute(element, name); !value.empty()) {
        look[name] = std::move(value);
      }
    }
  }

  /// Such as 00:01:02.5, 00:01:02:12 or 62.5s (TTML 2, 12.3.1).
  [[nodiscard]] double seconds_in(const std::string& text) const {
    if (const std::vector<std::string> fields = absl::StrSplit(text, ':'); fields.size() >= 3) {
      return (number_in(fields[0]) * 3600) + (number_in(fields[1]) * 60) + number_in(fields[2]) +
             (fields.size() > 3 ? number_in(fields[3]) / frame_rate_ : 0);
    }
    const std::size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
    const std::map<std::string, double> units{
        {"h", 3600}, {"m", 60}, {"s", 1}, {"ms", 0.001}, {"f", 1 / frame_rate_}, {"t", 1 / tick_rate_}};
    const auto unit = units.find(text.substr(digits));
    require(unit != units.end(), "a time has no unit that TTML knows");
    return number_in(text.substr(0, digits)) * unit->second;
  }

  [[nodiscard]] time_span span_of(const xmlNode* element, time_span parent) const {
    const auto time_ms = [&](const char* name, millis otherwise) -> millis {
      const std::string text = xml::attribute(element, name);
      return text.empty() ? otherwise
                          : std::llround(std::min<double>(seconds_in(text) * 1000, max_cue_time_ms));
    };
    const millis start_ms = parent.start_ms + time_ms("begin", 0);
    return {start_ms, std::min({parent.end_ms, parent.start_ms + time_ms("end", max_cue_time_ms),
                                start_ms + time_ms("dur", max_cue_time_ms)})};
  }

  void add_text(const std::string& raw, time_span when, const style& look, bool keeps_lines) {
    std::string text = absl::StrReplaceAll(
        raw, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\t", " "}, {"\n", keeps_lines ? "\n" : " "}});
    squeeze_spaces(text);
    require(pieces_.size() < max_pieces && text.size() <= max_cue_bytes, "a paragraph is too long");
    pieces_.push_back({when, absl::StripAsciiWhitespace(text).empty() ? text : marked_up(text, look, into_)});
  }

  /// Its words may come one by one, so there is a cue for each time in which none comes or goes.
  void end_paragraph(time_span within, const std::string& settings) {
    std::set<millis> changes;
    for (const piece& each : pieces_) {
      changes.insert({each.when.start_ms, each.when.end_ms});
    }
    for (millis from_ms = 0; const millis until_ms : changes) {
      std::string text;
      for (const piece& each : pieces_) {
        text += each.when.start_ms <= from_ms && from_ms < each.when.end_ms ? each.text : "";
      }
      squeeze_spaces(text);
      into_.add({std::max(from_ms, within.start_ms), std::min(until_ms, within.end_ms)}, text, settings);
      from_ms = until_ms;
    }
    pieces_.clear();
  }

  cue_list& into_;
  double frame_rate_ = 0;
  double tick_rate_ = 0;
  picture_heights heights_;
  std::map<std::string, definition> named_;  // by id
  std::vector<piece> pieces_;                // of the paragraph that is being read
};

}  // namespace

bool is_ttml(std::string_view text) {
  return xml::is_named(xmlDocGetRootElement(xml::parse(text).get()), "tt");
}

void read_ttml(std::string_view text, time_span within, cue_list& into) {
  const xml::document document = xml::parse(text);
  xmlNode* root = xmlDocGetRootElement(document.get());
  require(xml::is_named(root, "tt") && document->intSubset == nullptr,
          "it is not well-formed TTML with no DOCTYPE");
  if (xmlNode* body = xml::last_child(root, "body")) {
    document_reader(root, into).read(body, {}, {}, within);
  }
}

}  // namespace touchline::media
