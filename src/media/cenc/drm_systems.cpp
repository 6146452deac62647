#include "media/cenc/drm_systems.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "media/box_writer.h"
#include "media/cenc/cbcs.h"
#include "media/fragment_flags.h"
#include "util/bytes.h"

namespace touchline::media::cenc {
namespace {

/// It names a key, and says nothing else.
std::string key_id_pssh(std::string_view system_id, std::string_view key_id) {
  std::string out;
  append_box(out, "pssh", [&] {
    append_number(out, version_1, 4);
    out += system_id;
    append_number(out, 1, 4);
    out += key_id;
    append_number(out, 0, 4);
  });
  return out;
}

std::string_view data_in(std::string_view pssh) {
  field_reader fields(find_box(pssh, {"pssh"}));
  const bool lists_keys = fields.u32() >= version_1;
  fields.skip(block_bytes);
  fields.skip(lists_keys ? fields.u32() * block_bytes : 0);
  const std::uint32_t size = fields.u32();
  return fields.rest().substr(0, size);
}

std::string data_uri(std::string_view parameters, std::string_view bytes) {
  return bytes.empty() ? ""
                       : "data:text/plain;" + std::string(parameters) + "base64," +
                             absl::Base64Escape(std::string(bytes));
}

}  // namespace

std::string to_uuid(std::string_view bytes) {
  std::string text = util::to_hex(bytes);
  for (const std::size_t at : {20, 16, 12, 8}) {
    text.insert(at, 1, '-');
  }
  return text;
}

std::string from_uuid(std::string_view text) {
  std::string bytes = util::from_hex(absl::StrReplaceAll(std::string(text), {{"-", ""}})).value_or("");
  return bytes.size() == block_bytes ? bytes : "";
}

std::string key_attributes(const model::drm_signal& signal, std::string_view key_id) {
  // Widevine's own attribute spares a player from reading its `pssh` box.
  return fmt::format(R"(METHOD=SAMPLE-AES,URI="{}",KEYFORMAT="{}",KEYFORMATVERSIONS="1"{})", signal.uri(),
                     signal.key_format(),
                     signal.key_format() == widevine.key_format ? ",KEYID=0x" + util::to_hex(key_id) : "");
}

model::drm_signal signal_of(const drm_system& system, std::string_view key_id, std::string pssh) {
  model::drm_signal signal;
  signal.set_system_id(from_uuid(system.uuid));
  signal.set_key_format(std::string(system.key_format));
  if (system.name == clear_key.name) {
    signal.set_uri(data_uri("", key_id));
    pssh = pssh.empty() ? key_id_pssh(signal.system_id(), key_id) : pssh;
  } else if (system.name == widevine.name) {
    signal.set_uri(data_uri("", pssh));
  } else if (system.name == playready.name) {
    signal.set_uri(data_uri("charset=UTF-16;", data_in(pssh)));
  }
  signal.set_pssh(std::move(pssh));
  return signal;
}

}  // namespace touchline::media::cenc
