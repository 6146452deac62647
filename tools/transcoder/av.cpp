#include "transcoder/av.h"

extern "C" {
#include <libavutil/avstring.h>
}

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <array>
#include <atomic>
#include <stdexcept>

#include "ingest/input.h"
#include "util/log.h"

namespace touchline::av {
namespace {

ingest::input_options logged_input;
std::atomic<bool> skipped_emsg = false;

void log_line(void* object, int level, const char* format, va_list arguments) {
  const bool traces_box = level == AV_LOG_TRACE && std::string_view(format).starts_with("type:'");
  if (level > AV_LOG_ERROR && !traces_box) {
    return;
  }
  std::array<char, 1024> line{};
  int with_prefix = 1;
  av_log_format_line(object, level, format, arguments, line.data(), line.size(), &with_prefix);
  if (traces_box) {
    if (std::string_view(line.data()).find("type:'emsg'") != std::string_view::npos) {
      skipped_emsg = true;
    }
    return;
  }
  log::warn("ffmpeg reports an error",
            {{"text", logged_input.without_secrets(std::string(absl::StripAsciiWhitespace(line.data())))}});
}

}  // namespace

void free_byte_stream(AVIOContext** stream) {
  av_free((*stream)->buffer);
  avio_context_free(stream);
}

int read_some(AVIOContext& source, std::uint8_t* out, int size) {
  const bool has_failed = source.error < 0 && source.buf_ptr == source.buf_end;
  const int count = has_failed ? source.error : avio_read_partial(&source, out, size);
  return count == 0 ? AVERROR_EOF : count;
}

bool is_one_of(const AVInputFormat& format, const char* names) {
  return av_match_list(format.name, names, ',') > 0;
}

bool is_picture(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         (stream.disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

bool is_sound(const AVStream& stream) {
  return stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO;
}

void shift(AVPacket& data, std::int64_t by) {
  for (std::int64_t* each : {&data.pts, &data.dts}) {
    *each += *each == AV_NOPTS_VALUE ? 0 : by;
  }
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

dictionary::dictionary(const std::map<std::string, std::string>& entries) {
  for (const auto& [name, value] : entries) {
    set(name, value);
  }
}

void dictionary::set(const std::string& name, const std::string& value) {
  check(av_dict_set(&entries_, name.c_str(), value.c_str(), 0), "store an option");
}

bool has_skipped_emsg() {
  return skipped_emsg;
}

void log_errors(std::string input_url) {
  logged_input.url = std::move(input_url);
  av_log_set_level(AV_LOG_ERROR);
  av_log_set_callback(log_line);
}

}  // namespace touchline::av
