#include "ads/vast.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "media/xml.h"
#include "model/ad_play.h"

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

/// "about:blank" stands where an element is required and there is nothing to fetch.
void add_beacon(decided_ads::ad& ad, const xmlNode* node, beacon wanted = {}) {
  if (std::string url = text_of(node); !url.empty() && url != "about:blank") {
    wanted.set_url(std::move(url));
    *ad.add_beacons() = std::move(wanted);
  }
}

void add_errors(decided_ads::ad& ad, xmlNode* parent) {
  beacon wanted;
  wanted.set_when(beacon::failed);
  for (const xmlNode* error : children(parent, "Error")) {
    add_beacon(ad, error, wanted);
  }
}

bool read_amount(absl::string_view text, double& amount) {
  return absl::SimpleAtod(text, &amount) && amount >= 0 && amount <= 100;
}

/// An offset is "n%" or "HH:MM:SS.mmm". A share waits for the first event that is not before it.
std::optional<beacon> progress_beacon(const std::string& offset) {
  beacon wanted;
  double amount = 0;
  if (absl::string_view share = offset; absl::ConsumeSuffix(&share, "%")) {
    if (!read_amount(share, amount)) {
      return std::nullopt;
    }
    wanted.set_event(static_cast<std::uint32_t>(std::ceil(amount / 25)));
    return wanted;
  }
  double seconds = 0;
  for (const absl::string_view field : absl::StrSplit(offset, absl::MaxSplits(':', 2))) {
    if (!read_amount(field, amount)) {
      return std::nullopt;
    }
    seconds = (seconds * 60) + amount;
  }
  wanted.set_offset_ms(static_cast<std::uint32_t>(std::lround(seconds * 1000)));
  return wanted;
}

/// Nothing for an event that only a player can see, such as a pause.
std::optional<beacon> tracking_beacon(const xmlNode* tracking) {
  const std::string event = attribute(tracking, "event");
  beacon wanted;
  if (const auto* known = std::ranges::find(vast_events, event); known != vast_events.end()) {
    wanted.set_event(static_cast<std::uint32_t>(known - vast_events.begin()));
  } else if (event == "progress") {
    return progress_beacon(attribute(tracking, "offset"));
  } else if (event == "notUsed") {
    wanted.set_when(beacon::not_used);
  } else if (event != "creativeView" && event != "loaded" && event != "verificationNotExecuted") {
    return std::nullopt;
  }
  return wanted;
}

void add_tracking(decided_ads::ad& ad, xmlNode* parent) {
  for (const xmlNode* tracking : children(last_child(parent, "TrackingEvents"), "Tracking")) {
    if (std::optional<beacon> wanted = tracking_beacon(tracking)) {
      add_beacon(ad, tracking, *std::move(wanted));
    }
  }
}

/// An edge cannot tell whether an ad is in view, and runs no scripts. It says so when the ad starts.
void add_measurers(decided_ads::ad& ad, xmlNode* body) {
  for (const xmlNode* each : children(last_child(body, "ViewableImpression"), "ViewUndetermined")) {
    add_beacon(ad, each);
  }
  std::vector<xmlNode*> parents = children(last_child(body, "Extensions"), "Extension");  // before VAST 4.1
  parents.push_back(body);
  for (xmlNode* parent : parents) {
    for (xmlNode* verification : children(last_child(parent, "AdVerifications"), "Verification")) {
      add_tracking(ad, verification);
    }
  }
}

void read_linear(vast_ad& ad, xmlNode* creative, const xmlNode* ad_node) {
  for (const xmlNode* universal : children(creative, "UniversalAdId")) {
    const std::string text = text_of(universal);
    const std::string value = attribute(universal, "idValue");
    ad.ids.insert(ad.ids.end(), {text, value});
    ad.listed.add_universal_ids(attribute(universal, "idRegistry") + " " + (text.empty() ? value : text));
  }
  ad.ids.insert(ad.ids.end(),
                {attribute(creative, "id"), attribute(creative, "adId"), attribute(creative, "AdID"),
                 attribute(creative, "adID"), attribute(ad_node, "id")});
  xmlNode* files = last_child(last_child(creative, "Linear"), "MediaFiles");
  ad.listed.set_interactive(last_child(files, "InteractiveCreativeFile") != nullptr);
}

bool requires_companion(xmlNode* creative) {
  const std::string required = attribute(last_child(creative, "CompanionAds"), "required");
  return required == "all" || required == "any";
}

vast_ad read_ad(xmlNode* node, bool wrappers_allow_several) {
  xmlNode* wrapper = last_child(node, "Wrapper");
  xmlNode* body = wrapper != nullptr ? wrapper : last_child(node, "InLine");
  vast_ad ad{.categories = lists_of(body, "Category"),
             .wrapped_url = text_of(last_child(wrapper, "VASTAdTagURI")),
             .blocked_categories = lists_of(wrapper, "BlockedAdCategories"),
             .allows_several = flag_of(wrapper, "allowMultipleAds", wrappers_allow_several),
             .allows_wrappers = flag_of(wrapper, "followAdditionalWrappers", true)};
  if (!attribute(node, "sequence").empty()) {
    ad.listed.set_sequence(
        std::max(static_cast<std::uint32_t>(media::xml::number_attribute(node, "sequence", 1)), 1U));
  }
  if (std::uint32_t seconds = 0; absl::SimpleAtoi(text_of(last_child(body, "Expires")), &seconds)) {
    ad.listed.set_expires_s(seconds);
  }
  ad.listed.set_serving_id(text_of(last_child(body, "AdServingId")));
  for (const xmlNode* impression : children(body, "Impression")) {
    add_beacon(ad.listed, impression);
  }
  const std::vector<xmlNode*> creatives = children(last_child(body, "Creatives"), "Creative");
  for (xmlNode* creative : creatives) {
    if (xmlNode* linear = last_child(creative, "Linear"); linear != nullptr && ad.ids.empty()) {
      add_tracking(ad.listed, linear);
      if (wrapper == nullptr) {
        read_linear(ad, creative, node);
      }
    }
  }
  add_measurers(ad.listed, body);
  add_errors(ad.listed, body);
  if (ad.ids.empty() && ad.wrapped_url.empty()) {
    ad.fault = wrapper != nullptr ? vast_error::wrapper_failed : vast_error::not_linear;
  } else if (std::ranges::any_of(creatives, requires_companion)) {
    ad.fault = vast_error::companion_required;
  }
  std::erase(ad.ids, "");
  return ad;
}

}  // namespace

std::optional<vast_document> read_vast(std::string_view text) {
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
  vast_document read;
  for (xmlNode* node : nodes) {
    read.ads.push_back(read_ad(node, is_before_4));
  }
  add_errors(read.no_ad, root);
  return read;
}

}  // namespace touchline::ads
