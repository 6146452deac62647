// Ownership and errors for FFmpeg's libraries.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
#include <libavformat/avformat.h>
#include <libswresample/swresample.h>
}

#include <map>
#include <memory>
#include <string>
#include <string_view>

namespace touchline::av {

template <auto Free>
struct freed_by {
  template <class T>
  void operator()(T* object) const {
    Free(&object);
  }
};

using packet = std::unique_ptr<AVPacket, freed_by<av_packet_free>>;
using frame = std::unique_ptr<AVFrame, freed_by<av_frame_free>>;
using codec = std::unique_ptr<AVCodecContext, freed_by<avcodec_free_context>>;
using parameters = std::unique_ptr<AVCodecParameters, freed_by<avcodec_parameters_free>>;
using graph = std::unique_ptr<AVFilterGraph, freed_by<avfilter_graph_free>>;
using input = std::unique_ptr<AVFormatContext, freed_by<avformat_close_input>>;
using file = std::unique_ptr<AVIOContext, freed_by<avio_closep>>;
using resampler = std::unique_ptr<SwrContext, freed_by<swr_free>>;

void free_byte_stream(AVIOContext** stream);
using byte_stream = std::unique_ptr<AVIOContext, freed_by<free_byte_stream>>;

/// For a demuxer to read from a member function of `source`, which gives a count or an error.
template <auto Read, class Source>
byte_stream read_through(Source& source) {
  constexpr int buffer_bytes = 32768;
  return byte_stream(avio_alloc_context(
      static_cast<std::uint8_t*>(av_malloc(buffer_bytes)), buffer_bytes, 0, &source,
      [](void* self, std::uint8_t* out, int size) { return (static_cast<Source*>(self)->*Read)(out, size); },
      nullptr, nullptr));
}

/// What has arrived, or else blocks. Gives a count, or an error that stays.
int read_some(AVIOContext& source, std::uint8_t* out, int size);

constexpr AVRational microseconds{1, 1'000'000};

/// `names` are separated by commas.
bool is_one_of(const AVInputFormat& format, const char* names);
/// A cover is not one.
bool is_picture(const AVStream& stream);
bool is_sound(const AVStream& stream);
/// Adds to the timestamps that it has.
void shift(AVPacket& data, std::int64_t by);

std::string describe(int error);
/// Gives `result`, unless it is an error. Then it throws, saying that FFmpeg cannot do `what`.
int check(int result, std::string_view what);

/// Options for an object that is being opened, which takes out those that it knows.
class dictionary {
 public:
  dictionary() = default;
  explicit dictionary(const std::map<std::string, std::string>& entries);
  dictionary(const dictionary&) = delete;
  dictionary& operator=(const dictionary&) = delete;
  ~dictionary() { av_dict_free(&entries_); }

  void set(const std::string& name, const std::string& value);
  AVDictionary** get() { return &entries_; }

 private:
  AVDictionary* entries_ = nullptr;
};

/// Sends the libraries' errors to the log, with only the scheme and host of `input_url` and any other URL.
void log_errors(std::string input_url);
/// Whether an MP4 demuxer has passed an `emsg` box since then. FFmpeg fetches DASH's segments itself, so its
/// trace is the only sign of what they hold.
bool has_skipped_emsg();

}  // namespace touchline::av
