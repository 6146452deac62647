#include "transcoder/av.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "util/log.h"

namespace touchline::av {
namespace {

std::pair<std::string, std::string> redaction;

void log_line(void* object, int level, const char* format, va_list arguments) {
  if (level > AV_LOG_ERROR) {
    return;
  }
  std::array<char, 1024> line{};
  int with_prefix = 1;
  av_log_format_line(object, level, format, arguments, line.data(), line.size(), &with_prefix);
  log::warn("ffmpeg reports an error",
            {{"text", absl::StrReplaceAll(absl::StripAsciiWhitespace(line.data()),
                                          {{redaction.first, redaction.second}})}});
}

}  // namespace

void free_byte_stream(AVIOContext** stream) {
  av_free((*stream)->buffer);
  avio_context_free(stream);
}

std::string describe(int error) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  return av_make_error_string(text.data(), text.size(), error);
}

int check(int result, std::string_view what) {
  if (result < 0) {
    throw std::runtime_error(fmt::format("ffmpeg cannot {}: {}", what, describe(result)));
  }
  return result;
}

void dictionary::set(const std::string& name, const std::string& value) {
  check(av_dict_set(&entries_, name.c_str(), value.c_str(), 0), "store an option");
}

void log_errors(std::string secret, std::string shown) {
  redaction = {std::move(secret), std::move(shown)};
  av_log_set_level(AV_LOG_ERROR);
  av_log_set_callback(log_line);
}

}  // namespace touchline::av
