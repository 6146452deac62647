#include "ads/vast.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <limits>

#include "ads/tracking.h"
#include "media/xml.h"

namespace touchline::ads {
namespace {

using media::xml::attribute;
using media::xml::children;
using media::xml::last_child;

constexpr std::array<std::string_view, ad_events.size()> vast_events{"start", "firstQuartile", "midpoint",
                                                                     "thirdQuartile", "complete"};

std::string text_of(const xmlNode* node) {
  return std::string(absl::StripAsciiWhitespace(media::xml::content(node, std::string::npos)));
}

bool flag_of(const xmlNode* node, const char* name, bool otherwise) {
  const std::string text = attribute(node, name);
  return text.empty() ? otherwise : text == "true" || text == "1";
}

std::vector<std::string> lists_of(xmlNode* parent, const char* name) {
  std::vector<std::string> entries;
  for (const xmlNode* list : children(parent, name)) {
    for (const absl::string_view entry : absl::StrSplit(text_of(list), ',', absl::SkipWhitespace())) {
      entries.emplace_back(absl::StripAsciiWhitespace(entry));
    }
  }
  return entries;
}

void add_beacon(vast_ad& ad, std::string_view event, const xmlNode* node) {
  const auto* known = std::ranges::find(vast_events, event);
  if (std::string url = text_of(node); known != vast_events.end() && !url.empty()) {
    beacon& added = ad.beacons.emplace_back();
    added.set_event(static_cast<std::uint32_t>(known - vast_events.begin()));
    added.set_url(std::move(url));
  }
}

/// Nothing unless it is a wrapper, or has a linear creative.
std::optional<vast_ad> read_ad(xmlNode* node, bool wrappers_allow_several) {
  xmlNode* wrapper = last_child(node, "Wrapper");
  xmlNode* body = wrapper != nullptr ? wrapper : last_child(node, "InLine");
  vast_ad ad{.categories = lists_of(body, "Category"),
             .in_pod = !attribute(node, "sequence").empty(),
             .wrapped_url = text_of(last_child(wrapper, "VASTAdTagURI")),
             .blocked_categories = lists_of(wrapper, "BlockedAdCategories"),
             .allows_several = flag_of(wrapper, "allowMultipleAds", wrappers_allow_several),
             .allows_wrappers = flag_of(wrapper, "followAdditionalWrappers", true)};
  for (const xmlNode* impression : children(body, "Impression")) {
    add_beacon(ad, "start", impression);
  }
  for (xmlNode* creative : children(last_child(body, "Creatives"), "Creative")) {
    xmlNode* linear = last_child(creative, "Linear");
    if (linear == nullptr || !ad.ids.empty()) {
      continue;
    }
    for (const xmlNode* tracking : children(last_child(linear, "TrackingEvents"), "Tracking")) {
      add_beacon(ad, attribute(tracking, "event"), tracking);
    }
    if (wrapper == nullptr) {
      for (const xmlNode* universal : children(creative, "UniversalAdId")) {
        ad.ids.insert(ad.ids.end(), {text_of(universal), attribute(universal, "idValue")});
      }
      ad.ids.insert(ad.ids.end(),
                    {attribute(creative, "id"), attribute(creative, "adId"), attribute(creative, "AdID"),
                     attribute(creative, "adID"), attribute(node, "id")});
    }
  }
  const bool usable = !ad.ids.empty() || !ad.wrapped_url.empty();
  std::erase(ad.ids, "");
  return usable ? std::optional(std::move(ad)) : std::nullopt;
}

}  // namespace

std::optional<std::vector<vast_ad>> read_vast(std::string_view text) {
  // Templates often leave blank lines and byte order marks before the declaration.
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n\xEF\xBB\xBF"), text.size()));
  const media::xml::document document = media::xml::parse(text);
  xmlNode* root = xmlDocGetRootElement(document.get());
  // With a DTD, entities could make a small document's text huge.
  if (!media::xml::is_named(root, "VAST") || document->intSubset != nullptr) {
    return std::nullopt;
  }
  std::vector<xmlNode*> nodes = children(root, "Ad");
  std::ranges::stable_sort(nodes, {}, [](const xmlNode* node) {
    return media::xml::number_attribute(node, "sequence", std::numeric_limits<std::uint64_t>::max());
  });
  // VAST 4 made one ad the default.
  const std::string version = attribute(root, "version");
  const bool is_before_4 = version.starts_with('2') || version.starts_with('3');
  std::vector<vast_ad> ads;
  for (xmlNode* node : nodes) {
    if (auto ad = read_ad(node, is_before_4)) {
      ads.push_back(*std::move(ad));
    }
  }
  return ads;
}

}  // namespace touchline::ads
