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

#include "media/unsupported.h"
#include "media/xml.h"

namespace touchline::media {
namespace {

constexpr std::size_t max_pieces = 128;
constexpr std::array style_names{"fontStyle", "fontWeight", "textDecoration", "color",
                                 "textAlign", "origin",     "extent",         "displayAlign"};
/// WebVTT has a class for each.
constexpr auto colours = std::to_array<std::pair<std::string_view, std::string_view>>({{"lime", "#00ff00"},
                                                                                       {"cyan", "#00ffff"},
                                                                                       {"red", "#ff0000"},
                                                                                       {"yellow", "#ffff00"},
                                                                                       {"magenta", "#ff00ff"},
                                                                                       {"blue", "#0000ff"}});

using style = std::map<std::string_view, std::string>;

double number_in(absl::string_view text) {
  double number = 0;
  require(absl::SimpleAtod(text, &number) && number >= 0 && number < 1e19, "a time or a rate is malformed");
  return number;
}

/// The second of two percentages, such as "10% 80%".
std::optional<double> vertical_share(const std::string& pair) {
  double percent = 0;
  const std::string last = pair.substr(pair.rfind(' ') + 1);
  return last.ends_with('%') && absl::SimpleAtod(last.substr(0, last.size() - 1), &percent)
             ? std::optional(percent)
             : std::nullopt;
}

std::string settings_of(style look) {
  const std::string& anchor = look["displayAlign"];
  const double down = (anchor == "after" ? 1 : 0) + (anchor == "center" ? 0.5 : 0);
  const bool at_top =
      vertical_share(look["origin"]).value_or(100) + (down * vertical_share(look["extent"]).value_or(0)) < 40;
  const std::string& side = look["textAlign"];
  return fmt::format(
      "{} {}", at_top ? "line:0" : "",
      side == "left" || side == "right" || side == "start" || side == "end" ? "align:" + side : "");
}

std::string marked_up(std::string text, style look) {
  for (const auto& [name, value, tag] :
       {std::tuple("fontStyle", "italic", 'i'), std::tuple("fontWeight", "bold", 'b'),
        std::tuple("textDecoration", "underline", 'u')}) {
    text = look[name] == value ? fmt::format("<{0}>{1}</{0}>", tag, text) : text;
  }
  const std::string colour = absl::AsciiStrToLower(look["color"]);
  for (const auto& [name, code] : colours) {
    text = colour == name || colour.starts_with(code) ? fmt::format("<c.{}>{}</c>", name, text) : text;
  }
  return text;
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
        style look;
        for (const xmlNode* nested : xml::children(each, "style")) {
          restyle(look, nested);
        }
        restyle(look, each);
        named_[xml::attribute(each, "id")] = std::move(look);
      }
    }
    named_.erase("");
  }

  // NOLINTNEXTLINE(misc-no-recursion): libxml2 bounds the depth
  void read(xmlNode* element, time_span parent, style look, time_span within) {
    const time_span when = span_of(element, parent);
    restyle(look, element);
    if (xml::is_named(element, "image") || !xml::attribute(element, "backgroundImage").empty()) {
      into_.left_out.insert("subtitles that are pictures");
    }
    require(xml::attribute(element, "timeContainer") != "seq", "it has a timeContainer that is seq");
    const bool holds_text = xml::is_named(element, "p") || xml::is_named(element, "span");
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
      end_paragraph(within, settings_of(look));
    }
  }

 private:
  struct piece {
    time_span when;
    std::string text;
  };

  void restyle(style& look, const xmlNode* element) const {
    const std::string ids = xml::attribute(element, "region") + ' ' + xml::attribute(element, "style");
    for (const absl::string_view id : absl::StrSplit(ids, ' ')) {
      if (const auto found = named_.find(std::string(id)); found != named_.end()) {
        style more = found->second;
        more.merge(look);
        look = std::move(more);
      }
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
    pieces_.push_back({when, absl::StripAsciiWhitespace(text).empty() ? text : marked_up(text, look)});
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
  std::map<std::string, style> named_;  // styles and regions, by id
  std::vector<piece> pieces_;           // of the paragraph that is being read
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
