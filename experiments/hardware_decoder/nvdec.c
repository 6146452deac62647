// Decodes an H.264 elementary stream on an NVIDIA card, and writes its frames as NV12.
//   cc nvdec.c -ldl -o nvdec   (with Debian's libffmpeg-nvenc-dev)
//   ./nvdec < video.h264 | md5sum;  ffmpeg -i video.h264 -vsync passthrough -pix_fmt nv12 -f rawvideo - | md5sum
#include <ffnvcodec/dynlink_loader.h>
#include <stdio.h>

#define CHECK(call) ((call) == 0 ? (void)0 : (fprintf(stderr, "failed: %s\n", #call), exit(1)))

static CudaFunctions* cuda;
static CuvidFunctions* cuvid;
static CUvideodecoder decoder;
static CUVIDEOFORMAT format;
enum { surfaces = 20 };

static int on_sequence(void* unused, CUVIDEOFORMAT* found) {
  format = *found;
  CUVIDDECODECREATEINFO wanted = {.ulWidth = format.coded_width, .ulHeight = format.coded_height, .ulNumDecodeSurfaces = surfaces,
      .CodecType = format.codec, .ChromaFormat = format.chroma_format, .ulCreationFlags = cudaVideoCreate_PreferCUVID,
      .ulTargetWidth = format.coded_width, .ulTargetHeight = format.coded_height, .ulNumOutputSurfaces = 2};
  CHECK(cuvid->cuvidCreateDecoder(&decoder, &wanted));
  return surfaces;
}

static int on_picture(void* unused, CUVIDPICPARAMS* picture) {
  CHECK(cuvid->cuvidDecodePicture(decoder, picture));
  return 1;
}

static int on_frame(void* unused, CUVIDPARSERDISPINFO* frame) {
  static char plane[4096 * 4096];
  CUVIDPROCPARAMS how = {.progressive_frame = 1};
  unsigned long long surface;
  unsigned pitch;
  CHECK(cuvid->cuvidMapVideoFrame(decoder, frame->picture_index, &surface, &pitch, &how));
  for (int chroma = 0; chroma <= 1; ++chroma) {
    CUDA_MEMCPY2D copy = {.srcMemoryType = CU_MEMORYTYPE_DEVICE, .srcDevice = surface + chroma * pitch * format.coded_height,
        .srcPitch = pitch, .dstMemoryType = CU_MEMORYTYPE_HOST, .dstHost = plane, .dstPitch = format.display_area.right,
        .WidthInBytes = format.display_area.right, .Height = format.display_area.bottom >> chroma};
    CHECK(cuda->cuMemcpy2D(&copy));
    fwrite(plane, copy.WidthInBytes, copy.Height, stdout);
  }
  CHECK(cuvid->cuvidUnmapVideoFrame(decoder, surface));
  return 1;
}

int main(void) {
  static unsigned char bytes[1 << 16];
  CUcontext context;
  CUvideoparser parser;
  CUVIDPARSERPARAMS parsing = {.CodecType = cudaVideoCodec_H264, .ulMaxNumDecodeSurfaces = surfaces,
      .pfnSequenceCallback = on_sequence, .pfnDecodePicture = on_picture, .pfnDisplayPicture = on_frame};
  CHECK(cuda_load_functions(&cuda, NULL));
  CHECK(cuvid_load_functions(&cuvid, NULL));
  CHECK(cuda->cuInit(0));
  CHECK(cuda->cuCtxCreate(&context, 0, 0));
  CHECK(cuvid->cuvidCreateVideoParser(&parser, &parsing));
  for (CUVIDSOURCEDATAPACKET packet = {.payload = bytes}; packet.flags == 0;) {
    packet.payload_size = fread(bytes, 1, sizeof bytes, stdin);
    packet.flags = packet.payload_size == 0 ? CUVID_PKT_ENDOFSTREAM : 0;
    CHECK(cuvid->cuvidParseVideoData(parser, &packet));
  }
}
