// Ownership and errors for FFmpeg's libraries.
#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavfilter/avfilter.h>
#include <libavformat/avformat.h>
#include <libswresample/swresample.h>
}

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

constexpr AVRational microseconds{1, 1'000'000};

std::string describe(int error);
/// Gives `result`, unless it is an error. Then it throws, saying that FFmpeg cannot do `what`.
int check(int result, std::string_view what);

/// Options for an object that is being opened, which takes out those that it knows.
class dictionary {
 public:
  dictionary() = default;
  dictionary(const dictionary&) = delete;
  dictionary& operator=(const dictionary&) = delete;
  ~dictionary() { av_dict_free(&entries_); }

  void set(const std::string& name, const std::string& value);
  AVDictionary** get() { return &entries_; }

 private:
  AVDictionary* entries_ = nullptr;
};

/// Sends the libraries' errors to the log, with `shown` in place of `secret`.
void log_errors(std::string secret, std::string shown);

}  // namespace touchline::av
