#include "tariff/models/onnx/operators.h"

#include <string_view>

namespace tariff::models {
namespace {

using references::Node;

// Each list has a space on either side of each name.
constexpr std::string_view kElementwise =
    " Abs Add And BiasGelu Cast Ceil Celu Clip Cos Div Dropout Elu Equal Erf Exp FastGelu Floor Gelu Greater "
    "GreaterOrEqual HardSigmoid Identity IsInf IsNaN LeakyRelu Less LessOrEqual Log Max Mean Min Mod Mul Neg "
    "Not Or Pow PRelu QuickGelu Reciprocal Relu Round Selu Sigmoid Sign Sin Softplus Softsign Sqrt Sub Sum "
    "Tanh Where Xor ";
constexpr std::string_view kRightAndFull =
    " BatchNormalization Concat CumSum DequantizeLinear DynamicQuantizeLinear Flatten Gather GatherElements "
    "LabelEncoder LayerNormalization LogSoftmax QuantizeLinear Reshape ScatterElements ScatterND Shape "
    "SimplifiedLayerNormalization Size SkipLayerNormalization Softmax Squeeze Transpose Trilu Unsqueeze ";
constexpr std::string_view kOnlyRight =
    " Compress ConcatFromSequence ConstantOfShape Expand If Loop NonZero Pad Range SequenceAt "
    "SequenceConstruct SequenceInsert Slice Split SplitToSequence Tile ";
constexpr std::string_view kProducts =
    " DynamicQuantizeMatMul FusedGemm FusedMatMul Gemm MatMul MatMulInteger MatMulIntegerToFloat ";
constexpr std::string_view kOnlyFull =
    " ArgMax ArgMin ArrayFeatureExtractor Binarizer Constant Einsum GatherND GRU Imputer LinearClassifier "
    "LinearRegressor LSTM Normalizer OneHotEncoder RNN Scaler SVMClassifier SVMRegressor TreeEnsemble "
    "TreeEnsembleClassifier TreeEnsembleRegressor Unique ZipMap ";
constexpr std::string_view kReductions =
    " ReduceL1 ReduceL2 ReduceLogSum ReduceLogSumExp ReduceMax ReduceMean ReduceMin ReduceProd ReduceSum "
    "ReduceSumSquare ";
// A function of the model's own may have any name.
constexpr std::string_view kDomains = "  ai.onnx ai.onnx.ml com.microsoft ";

bool Has(std::string_view list, const std::string& name) {
  return list.find(" " + name + " ") != std::string_view::npos;
}

bool IsIn(std::string_view list, const Node& node) {
  return Has(list, node.op_type()) && Has(kDomains, node.domain());
}

}  // namespace

bool KeepsFull(const Node& node) {
  return IsIn(kElementwise, node) || IsIn(kRightAndFull, node) || IsIn(kOnlyFull, node) ||
         IsReduction(node) || IsProduct(node);
}

bool IsRightOnEmpty(const Node& node) {
  return IsIn(kElementwise, node) || IsIn(kRightAndFull, node) || IsIn(kOnlyRight, node);
}

bool IsReduction(const Node& node) { return IsIn(kReductions, node); }

bool IsProduct(const Node& node) { return IsIn(kProducts, node); }

}  // namespace tariff::models
