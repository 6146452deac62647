#include "media/cenc/cpix.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "media/boxes.h"
#include "media/cenc/cbcs.h"
#include "media/cenc/drm_systems.h"
#include "media/hls_attributes.h"
#include "media/unsupported.h"
#include "media/xml.h"

namespace touchline::media::cenc {
namespace {

/// Signalling rides in every seal. PlayReady's, the largest, has about 1,500 bytes.
constexpr std::size_t max_signal_bytes = 8192;
constexpr std::size_t short_iv_bytes = 8;

bool is_listed(const cpix_question& asked, const drm_system& system) {
  return std::ranges::count(asked.systems, system.name) > 0;
}

std::string system_element(const drm_system& system, const std::string& key_id) {
  const bool has_pssh = system.name != fairplay.name;
  const bool has_tags = system.name != clear_key.name;
  return fmt::format(
      R"(<cpix:DRMSystem kid="{}" systemId="{}">{}{}</cpix:DRMSystem>)", key_id, system.uuid,
      has_pssh ? "<cpix:PSSH/><cpix:ContentProtectionData/>" : "",
      has_tags ? R"(<cpix:HLSSignalingData playlist="media"/><cpix:HLSSignalingData playlist="master"/>)"
               : "");
}

std::string from_base64(const std::string& text) {
  std::string bytes;
  require(text.size() < 4 * max_signal_bytes && absl::Base64Unescape(text, &bytes) &&
              bytes.size() <= max_signal_bytes,
          "it has a value that is not base64, or is over 8,192 bytes");
  return bytes;
}

std::string bytes_in(const xmlNode* element) {
  return from_base64(xml::content(element, 4 * max_signal_bytes));
}

std::string key_id_of(const xmlNode* element) {
  return from_uuid(xml::attribute(element, "kid"));
}

xmlNode* find_key(xmlNode* root, const cpix_question& asked) {
  const std::vector<xmlNode*> keys = xml::children(xml::last_child(root, "ContentKeyList"), "ContentKey");
  require(!keys.empty(), "it has no ContentKey");
  const auto named = std::ranges::find(keys, asked.key_id, key_id_of);
  require(named != keys.end() || keys.size() == 1, "it has several keys, and not the one that was asked for");
  return named != keys.end() ? *named : keys.front();
}

std::string secret_of(xmlNode* key) {
  xmlNode* secret = xml::last_child(xml::last_child(key, "Data"), "Secret");
  require(xml::last_child(secret, "EncryptedValue") == nullptr,
          "its key is an EncryptedValue, and only a PlainValue is read");
  std::string plain = bytes_in(xml::last_child(secret, "PlainValue"));
  require(plain.size() == block_bytes, "it has no PlainValue of 16 bytes");
  return plain;
}

std::string iv_of(const xmlNode* key, const cpix_question& asked) {
  std::string iv = from_base64(xml::attribute(key, "explicitIV"));
  require(iv.empty() || iv.size() == short_iv_bytes || iv.size() == block_bytes,
          "its explicitIV has neither 8 nor 16 bytes");
  return iv.empty() ? asked.iv : iv.append(block_bytes - iv.size(), '\0');
}

std::string pssh_of(xmlNode* element, const drm_system& system) {
  const std::string pssh = bytes_in(xml::last_child(element, "PSSH"));
  std::string_view rest = pssh;
  const auto whole = take_box(rest);
  require(pssh.empty() ||
              (whole && whole->type == "pssh" && rest.empty() && field_reader(pssh).u32() == pssh.size() &&
               field_reader(whole->content).skip(4).rest().starts_with(from_uuid(system.uuid))),
          "it has a PSSH that is not a pssh box of its system");
  return pssh;
}

/// Empty if the service gave none. Only the URI is taken, so nothing else of its text can reach a playlist.
std::string uri_of(xmlNode* element) {
  for (const xmlNode* tags : xml::children(element, "HLSSignalingData")) {
    const std::string text = bytes_in(tags);
    for (const absl::string_view line : absl::StrSplit(text, '\n')) {
      if (std::string uri = attribute_of(std::string(absl::StripAsciiWhitespace(line)), "URI");
          !uri.empty()) {
        return uri;
      }
    }
  }
  return bytes_in(xml::last_child(element, "URIExtXKey"));
}

std::optional<model::drm_signal> signal_for(xmlNode* root, const drm_system& system,
                                            const std::string& key_id) {
  for (xmlNode* element : xml::children(xml::last_child(root, "DRMSystemList"), "DRMSystem")) {
    if (key_id_of(element) != key_id ||
        from_uuid(xml::attribute(element, "systemId")) != from_uuid(system.uuid)) {
      continue;
    }
    model::drm_signal signal = signal_of(system, key_id, pssh_of(element, system));
    if (std::string uri = uri_of(element); !uri.empty()) {
      require(std::ranges::all_of(uri, absl::ascii_isprint) && uri.find('"') == std::string::npos,
              "it has a key URI that a playlist cannot hold");
      signal.set_uri(std::move(uri));
    }
    if (!signal.uri().empty()) {
      return signal;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string write_cpix(const cpix_question& asked) {
  const std::string key_id = to_uuid(asked.key_id);
  std::string systems;
  for (const drm_system& system : drm_systems) {
    if (asked.systems.empty() ? system.name != clear_key.name : is_listed(asked, system)) {
      systems += system_element(system, key_id);
    }
  }
  const auto if_rotating = [&asked](std::string_view pattern) {
    return asked.period ? fmt::format(fmt::runtime(pattern), *asked.period) : "";
  };
  return fmt::format(
      R"(<?xml version="1.0" encoding="UTF-8"?>
<cpix:CPIX contentId="{0}" version="2.3" xmlns:cpix="urn:dashif:org:cpix" xmlns:pskc="urn:ietf:params:xml:ns:keyprov:pskc">
<cpix:ContentKeyList><cpix:ContentKey kid="{1}" explicitIV="{2}" commonEncryptionScheme="cbcs"></cpix:ContentKey></cpix:ContentKeyList>
<cpix:DRMSystemList>{3}</cpix:DRMSystemList>{4}
<cpix:ContentKeyUsageRuleList><cpix:ContentKeyUsageRule kid="{1}" intendedTrackType="ALL">{5}<cpix:VideoFilter/><cpix:AudioFilter/></cpix:ContentKeyUsageRule></cpix:ContentKeyUsageRuleList>
</cpix:CPIX>
)",
      xml::escape(asked.content_id), key_id, absl::Base64Escape(asked.iv), systems,
      if_rotating(
          R"(<cpix:ContentKeyPeriodList><cpix:ContentKeyPeriod id="period-{0}" index="{0}"/></cpix:ContentKeyPeriodList>)"),
      if_rotating(R"(<cpix:KeyPeriodFilter periodId="period-{}"/>)"));
}

cpix_answer read_cpix(std::string_view text, const cpix_question& asked) {
  const xml::document document = xml::parse(text);
  xmlNode* root = xmlDocGetRootElement(document.get());
  require(xml::is_named(root, "CPIX") && document->intSubset == nullptr, "it is not a CPIX document");
  xmlNode* key = find_key(root, asked);
  const std::string scheme = xml::attribute(key, "commonEncryptionScheme");
  require(scheme.empty() || scheme == "cbcs", "its key is for another scheme than cbcs");

  cpix_answer answer{.key = secret_of(key)};
  answer.described.set_id(key_id_of(key));
  require(!answer.described.id().empty(), "its key's kid is not a UUID");
  answer.described.set_iv(iv_of(key, asked));
  for (const drm_system& system : drm_systems) {
    if (!asked.systems.empty() && !is_listed(asked, system)) {
      continue;
    }
    if (auto signal = signal_for(root, system, answer.described.id())) {
      *answer.described.add_signals() = *std::move(signal);
    } else if (!asked.systems.empty()) {
      throw unsupported(fmt::format("it has no signalling for {}", system.name));
    }
  }
  require(!answer.described.signals().empty(),
          "it has signalling for no DRM system, so nobody could get the key");
  return answer;
}

}  // namespace touchline::media::cenc
